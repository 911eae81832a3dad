package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import java.util.List;

/** Asks whether {@code patterns} name a Delta or Iceberg table under a worker's data root. */
public record FindTable(List<String> patterns) implements Request<FindTable.Result> {
  /** The answer. */
  public record Result(boolean found) {}
}
