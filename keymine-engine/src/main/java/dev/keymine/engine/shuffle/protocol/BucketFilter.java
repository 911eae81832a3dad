package dev.keymine.engine.shuffle.protocol;

import dev.keymine.kernel.record.ShuffleKey;

/** Selects the rows whose key falls into one of some buckets. */
public record BucketFilter(ShuffleKey key, boolean[] selectedBuckets) {
  public boolean acceptsKey(long keyValue) {
    return selectedBuckets[key.getBucket(keyValue, selectedBuckets.length)];
  }
}
