package dev.keymine.engine.search.fingerprint.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.RelayRouter;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Asks a sender for a range of partitions of one plan.
 *
 * @param selections none to fetch each partition's prefixes; otherwise, for each partition, the
 *     indexes of the records whose tails to fetch. Prefixes and indexes are Elias-Fano lists.
 */
public record FetchFingerprints(
    JobTag tag,
    long waveId,
    long attemptId,
    int planIndex,
    int startPartition,
    int endPartition,
    List<ByteSlice> selections)
    implements Request<FetchFingerprints.Reply>, RelayRouter.Payload, BulkRequest {
  public record Reply(List<ByteSlice> partitions) {}

  /** Makes a relay send {@code request} to {@code senderId}. */
  public record Relayed(JobTag tag, String senderId, FetchFingerprints request)
      implements Request<Reply>, BulkRequest {}
}
