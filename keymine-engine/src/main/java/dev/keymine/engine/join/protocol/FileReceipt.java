package dev.keymine.engine.join.protocol;

import dev.keymine.engine.job.ScanReceipt;
import java.util.Map;

/** A worker's reply to a request that reads shard files. */
public interface FileReceipt extends ScanReceipt {
  /** Returns, by shard index, why a file could not be read. Any entry voids the reply. */
  Map<Integer, String> failures();
}
