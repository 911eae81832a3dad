package dev.keymine.engine.incremental.driver;

import dev.keymine.engine.incremental.protocol.NewRows;
import java.util.List;

/**
 * How a snapshot differs from its baseline. Each row that is not new is <em>old</em>: it has the
 * values of a row of the baseline that no other row is matched with. The baseline's unmatched rows
 * are <em>deleted</em>.
 *
 * @param deletedDigests for each of {@link Baseline#digestColumnIndexes}, those of all deleted rows
 */
record RowChanges(NewRows newRows, long deletedRowCount, List<long[]> deletedDigests) {}
