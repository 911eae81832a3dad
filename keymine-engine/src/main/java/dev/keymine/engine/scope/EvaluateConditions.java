package dev.keymine.engine.scope;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;

/**
 * Evaluates the conditions of {@code scopes} on a worker's copy of a shard, for the worker that has
 * its codes and cannot read its own. Fails with {@code SHARD_UNAVAILABLE} if this copy is
 * unreadable too.
 */
public record EvaluateConditions(
    JobTag tag, TableSchema schema, AddScopes.Source shard, List<RowScope> scopes)
    implements Request<EvaluateConditions.Reply> {
  /** For each distinct condition, in the order of the scopes, one bit for each row. */
  public record Reply(List<long[]> masks) {}
}
