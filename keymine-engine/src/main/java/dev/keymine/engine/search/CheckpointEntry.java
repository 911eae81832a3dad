package dev.keymine.engine.search;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.result.EnumerationOutput;
import dev.keymine.engine.search.state.FinishedRegions;
import dev.keymine.engine.search.state.OpenCandidates;
import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.codec.StoredCodec;

/** An entry of a search's log. Only the build that wrote it reads it. */
public sealed interface CheckpointEntry {
  /** Exactly once in a checkpoint. */
  record Facts(SearchFacts facts, FinishedSteps steps) implements CheckpointEntry {}

  /** Exactly once in a checkpoint. */
  record Finished(FinishedRegions regions, OpenPivots openPivots, OpenCandidates openCandidates)
      implements CheckpointEntry {}

  /** A part of the cover; {@code compacted} is whether it has no redundant sets. */
  record Sets(PackedSets sets, boolean compacted) implements CheckpointEntry {}

  /** A region of the items of up to {@code maxLevel} columns. These are the optional entries. */
  record Output(int maxLevel, EnumerationOutput.FinishedRegion region) implements CheckpointEntry {}

  /** The record that {@link StoredCodec} needs. */
  record Envelope(CheckpointEntry entry) {
    private static final StoredCodec<Envelope> CODEC = new StoredCodec<>(Envelope.class, 1);
  }

  default byte[] encodeEntry() {
    return Envelope.CODEC.encodeRecord(new Envelope(this));
  }

  /** Throws {@code STATE_LOST} if {@code content} is corrupt. */
  static CheckpointEntry decodeEntry(byte[] content) {
    Envelope envelope = Envelope.CODEC.decodeRecord(content);
    if (envelope != null) {
      return envelope.entry;
    }
    throw new KeymineException(
        ErrorCode.STATE_LOST, "A checkpoint entry of " + content.length + " bytes is corrupt");
  }
}
