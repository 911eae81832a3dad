package dev.keymine.engine.incremental.protocol;

import dev.keymine.kernel.record.Witnesses;
import java.util.List;

/**
 * Witnesses in the bits of a baseline. They are facts about one snapshot, whichever job or driver
 * found them.
 *
 * @param encodingId the encoding whose codes the digests cover
 * @param digestColumnIndexes the table columns that they cover
 */
public record WitnessPage(String encodingId, int[] digestColumnIndexes, Witnesses witnesses) {
  public static final PageCodec<WitnessPage> CODEC = new PageCodec<>(WitnessPage.class);
  public static final String FILE_NAME = "witnesses";

  /** The file of those that were found on an earlier snapshot. */
  public static final String INHERITED_FILE_NAME = "inherited";

  /** What a node needs to know to store the witnesses of a search space. */
  public record Target(
      BaselineRequests.Key key,
      String encodingId,
      int[] digestColumnIndexes,
      ColumnMapping mapping) {
    /** Returns the request that appends {@code witnesses}, which are in the bits of the search. */
    public BaselineRequests.WritePages createRequest(Witnesses witnesses) {
      Witnesses expanded =
          new Witnesses(
              mapping.expandSets(witnesses.agreeSets()),
              witnesses.firstDigests(),
              witnesses.secondDigests());
      return createAppendRequest(
          key, FILE_NAME, List.of(new WitnessPage(encodingId, digestColumnIndexes, expanded)));
    }
  }

  public static BaselineRequests.WritePages createAppendRequest(
      BaselineRequests.Key key, String fileName, List<WitnessPage> pages) {
    return new BaselineRequests.WritePages(
        key,
        fileName,
        pages.stream().map(page -> CODEC.encodePage(key, page)).toList(),
        /* appends= */ true);
  }
}
