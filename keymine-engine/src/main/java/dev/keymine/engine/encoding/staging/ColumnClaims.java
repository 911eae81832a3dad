package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReserveColumns;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The column reservations of a worker's runs, and the claims of those that wait. A run with a claim
 * fits once the reservations that preceded the claim have ended. Not thread-safe.
 */
final class ColumnClaims {
  /** The same on all workers, so that no two runs wait for each other's claims. */
  private static final Comparator<ReserveColumns> PRECEDENCE =
      Comparator.comparingLong(ReserveColumns::claimTimeMillis)
          .thenComparing(request -> request.tag().jobId());

  // By run id.
  private final Map<String, Integer> reservedCounts = new HashMap<>();
  private final Map<String, Claim> claims = new HashMap<>();

  /** {@code earlierRunIds} have had their reservations since before the claim. */
  private record Claim(ReserveColumns request, Set<String> earlierRunIds) {}

  long countReservedColumns() {
    return countReservedColumns(Set.of());
  }

  private long countReservedColumns(Set<String> excludedRunIds) {
    return reservedCounts.entrySet().stream()
        .filter(entry -> !excludedRunIds.contains(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Returns whether {@code request} would take columns that a preceding claim needs. */
  boolean conflictsWithClaim(ReserveColumns request) {
    return claims.values().stream()
        .filter(claim ->
            PRECEDENCE.compare(claim.request, request) < 0
                && !reservedCounts.containsKey(claim.request.tag().jobId()))
        .anyMatch(claim ->
            countReservedColumns(claim.earlierRunIds)
                    + claim.request.columnCount()
                    + request.columnCount()
                > ColumnBudget.MAX_COLUMN_COUNT);
  }

  void addReservation(ReserveColumns request) {
    reservedCounts.put(request.tag().jobId(), request.columnCount());
  }

  /** Records the claim of a refused {@code request}, if it has one. */
  void addClaim(ReserveColumns request) {
    if (request.claimTimeMillis() != ReserveColumns.NO_CLAIM) {
      claims.putIfAbsent(
          request.tag().jobId(), new Claim(request, new HashSet<>(reservedCounts.keySet())));
    }
  }

  /** Keeps the run's claim, since another worker may have refused it. */
  void removeReservation(String runId) {
    reservedCounts.remove(runId);
    claims.values().forEach(claim -> claim.earlierRunIds.remove(runId));
  }

  void removeRun(String runId) {
    removeReservation(runId);
    claims.remove(runId);
  }
}
