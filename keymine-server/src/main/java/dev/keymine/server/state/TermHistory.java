package dev.keymine.server.state;

import dev.keymine.server.protocol.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leaderships that have produced a state, oldest first. Each begins with a command that has a
 * random id, so a state that was rolled back never regains a lost position, however far it grows.
 *
 * @param restoredEpochs those that had led to the backup that this state was restored from
 * @param lastChange the latest command whose loss matters, if there has been one
 * @param loss the latest evidence that the state lacks committed commands
 */
public record TermHistory(
    List<Term> terms,
    List<String> restoredEpochs,
    @Nullable Change lastChange,
    @Nullable Loss loss) {
  static final TermHistory EMPTY = new TermHistory(List.of(), List.of(), null, null);
  static final int MAX_TERM_COUNT = 10_000;

  /** A leadership, whose first command had the number {@code startCommandCount}. */
  public record Term(String epoch, String id, long startCommandCount) {}

  /** The command with the number {@code commandCount}, which {@code term} committed. */
  public record Change(Term term, long commandCount) {}

  /**
   * A worker's watermark that the state of {@code epoch} does not include.
   *
   * @param isOtherCluster whether the watermark is of an unrelated epoch, which a restore explains
   */
  public record Loss(String epoch, String workerId, boolean isOtherCluster) {
    /** Returns whether a restore into {@code state} would end this loss. */
    public boolean allowsRestore(ClusterState state) {
      return isOtherCluster && state.isEmpty();
    }

    /** Returns the cause and the remedies, for operators. */
    public String formatReason() {
      String format =
          isOtherCluster
              ? "The coordinators' state is lost: it began on empty directories, but worker '%s' has served another cluster. Start them on their previous state directories, or run 'keymine backup restore' on empty ones"
              : "The coordinators' state was rolled back: worker '%s' has seen committed changes that it lacks. Start them on their current state directories, or restore a backup into empty ones";
      return format.formatted(workerId)
          + ". To keep this state, without the changes that were made on other directories, run 'keymine cluster force-rejoin --accept-data-loss'";
    }
  }

  /** Returns every epoch that is known to have led to this state, its own included. */
  public List<String> listEpochs() {
    return Stream.concat(restoredEpochs.stream(), terms.stream().map(Term::epoch))
        .distinct()
        .toList();
  }

  TermHistory withRestoredEpochs(List<String> epochs) {
    return new TermHistory(terms, epochs, lastChange, loss);
  }

  TermHistory withLoss(Loss next) {
    return new TermHistory(terms, restoredEpochs, lastChange, next);
  }

  /**
   * Returns whether {@code command} advances the watermark. What every leader commits by itself
   * does not, or a start on an old copy would make the current state look rolled back.
   */
  boolean isChange(Command command, BooleanSupplier isStateEmpty) {
    return switch (command) {
      case Command.StartTerm start ->
          terms.isEmpty() ? !isStateEmpty.getAsBoolean() : isOtherEpoch(start.epoch());
      case Command.RecordLoss _,
          Command.RecordClockDispute _,
          Command.RegisterWorker _,
          Command.SetUploadWorkers _,
          Command.CorrectUploadExpiry _ ->
          false;
      default -> true;
    };
  }

  /** Returns whether the latest term, if there is one, has another epoch than {@code epoch}. */
  boolean isOtherEpoch(String epoch) {
    return !terms.isEmpty() && !terms.getLast().epoch().equals(epoch);
  }

  /** Does nothing for a log entry of a release before 0.5.0, which has no term. */
  TermHistory recordChange(long commandCount) {
    return terms.isEmpty()
        ? this
        : new TermHistory(terms, restoredEpochs, new Change(terms.getLast(), commandCount), loss);
  }

  TermHistory addTerm(Term term) {
    List<Term> next =
        new ArrayList<>(terms.subList(terms.size() < MAX_TERM_COUNT ? 0 : 1, terms.size()));
    next.add(term);
    return new TermHistory(List.copyOf(next), restoredEpochs, lastChange, loss);
  }

  /**
   * Returns whether these terms lead through {@code watermark}, which must be of their last epoch.
   */
  public boolean includesWatermark(Watermark watermark) {
    long endCommandCount = lastChange == null ? 0 : lastChange.commandCount() + 1;
    for (Term term : terms.reversed()) {
      if (term.id().equals(watermark.termId())) {
        return watermark.commandCount() < endCommandCount;
      }
      endCommandCount = term.startCommandCount();
    }
    return terms.size() == MAX_TERM_COUNT && watermark.commandCount() < endCommandCount;
  }
}
