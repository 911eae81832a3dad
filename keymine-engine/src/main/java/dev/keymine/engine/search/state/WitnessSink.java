package dev.keymine.engine.search.state;

import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.incremental.driver.BaselineClient;
import dev.keymine.engine.incremental.protocol.ColumnMapping;
import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;

/**
 * Records the rows behind the agree sets of one search space, for the job's baseline. Thread-safe.
 */
public final class WitnessSink {
  private final ColumnMapping mapping;
  private final BaselineClient baselines;
  private final JobContext job;
  private final EncodedTable table;
  private final SearchSpace space;

  /** The columns that no other one determines, less the unique ones. Every wide record has them. */
  private final ColumnSet digestColumns;

  public WitnessSink(
      JobContext job,
      EncodedTable table,
      SearchSpace space,
      ColumnMapping mapping,
      BaselineClient baselines) {
    this.job = job;
    this.table = table;
    this.space = space;
    this.mapping = mapping;
    this.baselines = baselines;
    ColumnSet repeated = space.getRepeatingColumns();
    ColumnSet roots = repeated;
    for (int bit : repeated.toArray()) {
      roots = roots.minus(space.closures().get(bit).without(bit));
    }
    digestColumns = roots;
  }

  /** Returns the table indexes of the columns that a row's digest covers. */
  public int[] getDigestColumnIndexes() {
    return Arrays.stream(space.getRepresentatives(digestColumns, table.getEncoding()))
        .sorted()
        .toArray();
  }

  WitnessPage.Target getTarget() {
    return new WitnessPage.Target(
        baselines.getKey(), table.getDataId(), getDigestColumnIndexes(), mapping);
  }

  /** Stores witnesses that the driver has found on its own worker. */
  void addWitnesses(Witnesses witnesses) {
    if (witnesses.size() > 0) {
      baselines.writePages(job.driverId, getTarget().createRequest(witnesses));
    }
  }
}
