package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.driver.StageRunner;
import dev.keymine.engine.search.region.protocol.MeasureGroups;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.lattice.ColumnSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What one scan of all rows proves about the heavy buckets of a task.
 *
 * @param columns those on which any two of these rows agree if they agree on the route
 * @param hasLightValues whether the buckets have more values of the route than there are buckets
 */
record HeavyConstants(ColumnSet columns, boolean hasLightValues) {
  /** Tests {@code candidates} on the rows of {@code task}, whose last filter has the buckets. */
  static HeavyConstants findConstants(
      JobContext job,
      EncodedTable table,
      StageRunner stages,
      SearchSpace space,
      RegionTask task,
      ColumnSet candidates) {
    BucketFilter heavy = task.scope().getLast();
    long bucketCount =
        IntStream.range(0, heavy.selectedBuckets().length)
            .filter(bucket -> heavy.selectedBuckets()[bucket])
            .count();
    if (bucketCount > MeasureGroups.MAX_GROUP_COUNT) {
      return new HeavyConstants(space.getEmptySet(), false);
    }
    Map<Long, long[]> codesByKey =
        scanTable(
            job, table, stages, task, space.getRepresentatives(candidates, table.getEncoding()));
    ColumnSet columns = space.getEmptySet();
    int[] bits = candidates.toArray();
    for (int i = 0; i < bits.length && codesByKey.size() <= MeasureGroups.MAX_GROUP_COUNT; i++) {
      int field = i;
      if (codesByKey.values().stream().allMatch(codes -> isAgreement(job, codes[field]))) {
        columns = columns.with(bits[i]);
      }
    }
    return new HeavyConstants(columns, codesByKey.size() > bucketCount);
  }

  private static boolean isAgreement(JobContext job, long code) {
    return code != MeasureGroups.VARYING
        && !(job.options.nullsDistinct() && code == CodeSource.NULL_CODE);
  }

  private static Map<Long, long[]> scanTable(
      JobContext job,
      EncodedTable table,
      StageRunner stages,
      RegionTask task,
      int[] columnIndexes) {
    List<MeasureGroups.Reply> replies =
        stages.scanTable(splitIds ->
            new MeasureGroups(
                job.tag,
                table.getDataId(),
                splitIds,
                task.scope(),
                task.scope().getLast().key(),
                columnIndexes));
    Map<Long, long[]> codesByKey = new HashMap<>();
    for (MeasureGroups.Reply reply : replies) {
      reply.codesByKey().forEach((key, codes) -> MeasureGroups.addGroup(codesByKey, key, codes));
    }
    return codesByKey;
  }
}
