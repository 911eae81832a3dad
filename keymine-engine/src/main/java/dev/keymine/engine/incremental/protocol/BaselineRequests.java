package dev.keymine.engine.incremental.protocol;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import java.util.List;

/** The requests to a worker's store of baselines, whose content only drivers interpret. */
public final class BaselineRequests {
  private BaselineRequests() {}

  /**
   * Names a baseline.
   *
   * @param signatureHash distinguishes the baselines of one snapshot under different job options
   */
  public record Key(String snapshotId, int signatureHash) {}

  /** Stores {@code content}, unless the disk has no room for it. */
  public record Save(Key key, byte[] content) implements Request<Acknowledgement> {}

  /** Asks which of {@code keys} the worker has. */
  public record Find(List<Key> keys) implements Request<Found> {}

  /** The reply to {@link Find}. */
  public record Found(List<Key> keys) {}

  /** Reads a baseline. */
  public record Load(Key key) implements Request<Loaded> {}

  /** The reply to {@link Load}; {@code content} is empty if the file cannot be read. */
  public record Loaded(byte[] content) {}
}
