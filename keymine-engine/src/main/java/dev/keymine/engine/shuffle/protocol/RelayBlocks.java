package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Makes a relay send {@code blocks[i]} to {@code reducerIds[i]}. The relay keeps no state, and
 * reports success only after every reducer has acknowledged its block.
 */
public record RelayBlocks(JobTag tag, List<String> reducerIds, List<PushBlock> blocks)
    implements Request<Acknowledgement>, BulkRequest {}
