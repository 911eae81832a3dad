package dev.keymine.engine.encoding.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReserveColumns;
import dev.keymine.engine.job.JobTag;
import org.junit.jupiter.api.Test;

class ColumnClaimsTest {
  private final ColumnClaims claims = new ColumnClaims();

  @Test
  void admitsTheRunsThatFitBesideAClaim() {
    claims.addReservation(createRequest("holding", 50, ReserveColumns.NO_CLAIM));
    claims.addClaim(createRequest("waiting", 85, 1));
    ReserveColumns first = createRequest("first", 10, ReserveColumns.NO_CLAIM);
    ReserveColumns second = createRequest("second", 10, ReserveColumns.NO_CLAIM);

    assertThat(claims.conflictsWithClaim(first)).isFalse();
    claims.addReservation(first);
    assertThat(claims.conflictsWithClaim(second)).isTrue();
    claims.removeReservation("waiting");
    assertThat(claims.conflictsWithClaim(second)).isTrue();
    claims.removeRun("waiting");
    assertThat(claims.conflictsWithClaim(second)).isFalse();
  }

  @Test
  void admitsOneOfTwoClaimsWithEqualTimes() {
    ReserveColumns first = createRequest("first", 85, 1);
    ReserveColumns second = createRequest("second", 85, 1);
    claims.addClaim(second);
    claims.addClaim(first);

    assertThat(claims.conflictsWithClaim(first)).isFalse();
    assertThat(claims.conflictsWithClaim(second)).isTrue();
  }

  private static ReserveColumns createRequest(
      String runId, int limitPercent, long claimTimeMillis) {
    return new ReserveColumns(
        new JobTag(runId, 0, "user", JobOptions.Priority.NORMAL),
        ColumnBudget.MAX_COLUMN_COUNT / 100 * limitPercent,
        claimTimeMillis);
  }
}
