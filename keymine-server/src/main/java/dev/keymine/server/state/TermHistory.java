package dev.keymine.server.state;

import dev.keymine.server.protocol.Watermark;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leaderships that have produced a state, oldest first. Each begins with a command that has a
 * random id, so a state that was rolled back never regains a lost position, however far it grows.
 *
 * @param loss the latest evidence that the state lacks committed commands
 */
public record TermHistory(List<Term> terms, @Nullable Loss loss) {
  static final TermHistory EMPTY = new TermHistory(List.of(), null);
  static final int MAX_TERM_COUNT = 10_000;

  /** A leadership, whose first command had the number {@code startCommandCount}. */
  public record Term(String epoch, String id, long startCommandCount) {}

  /**
   * A worker's watermark that the state of {@code epoch} does not include.
   *
   * @param isStateEmpty whether the state is that of a new cluster, which a restore can replace
   */
  public record Loss(String epoch, String workerId, boolean isStateEmpty) {
    /** Returns the cause and the remedies, for operators. */
    public String formatReason() {
      String format =
          isStateEmpty
              ? "The coordinators' state is lost: it is empty, but worker '%s' has served an earlier cluster. Start them on their previous state directories, or run 'keymine backup restore'"
              : "The coordinators' state was rolled back: worker '%s' has seen committed changes that it lacks. Start them on their current state directories, or restore a backup into empty ones";
      return format.formatted(workerId)
          + ". To continue without the lost changes, run 'keymine cluster force-rejoin --accept-data-loss'";
    }
  }

  TermHistory addTerm(Term term) {
    List<Term> next =
        new ArrayList<>(terms.subList(terms.size() < MAX_TERM_COUNT ? 0 : 1, terms.size()));
    next.add(term);
    return new TermHistory(List.copyOf(next), loss);
  }

  /**
   * Returns whether these terms lead through {@code watermark}, which must be of their last epoch.
   */
  public boolean includesWatermark(Watermark watermark) {
    // A watermark of the last term comes from its leader, which had applied that much.
    long endCommandCount = Long.MAX_VALUE;
    for (Term term : terms.reversed()) {
      if (term.id().equals(watermark.termId())) {
        return watermark.commandCount() < endCommandCount;
      }
      endCommandCount = term.startCommandCount();
    }
    return terms.size() == MAX_TERM_COUNT && watermark.commandCount() < endCommandCount;
  }
}
