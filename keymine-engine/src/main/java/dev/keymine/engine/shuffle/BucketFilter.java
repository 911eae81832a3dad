package dev.keymine.engine.shuffle;

/** Selects the rows whose key falls into one of some buckets. */
public record BucketFilter(KeyFunction key, boolean[] selectedBuckets) {
  public boolean acceptsKey(long keyValue) {
    return selectedBuckets[key.getBucket(keyValue, selectedBuckets.length)];
  }
}
