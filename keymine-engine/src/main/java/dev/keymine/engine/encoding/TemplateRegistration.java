package dev.keymine.engine.encoding;

import dev.keymine.engine.encoding.ColumnPlan.TemplatePlan;
import dev.keymine.engine.encoding.EncodingProtocol.AddTemplates;
import dev.keymine.engine.encoding.EncodingProtocol.GetTemplateBases;
import dev.keymine.engine.encoding.EncodingProtocol.PackedLongs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The templates of one column of one shard, once their owner has them. The blocks staged before the
 * column changed to templates refer to whole values, whose templates are registered too.
 *
 * @param ownerIndexes the owner's index of each local template; the column's own come first
 * @param valueTemplateIndexes the local template of each entry in the column's table of values
 */
record TemplateRegistration(
    TemplatePlan plan, PackedLongs ownerIndexes, int[] valueTemplateIndexes, long[] valueNumbers) {
  static TemplateRegistration register(RunState run, StagedColumn column, TemplatePlan plan) {
    ValueBuffer values = column.getValues();
    int valueCount = values.getCount();
    long[] valueNumbers = new long[valueCount];
    TemplateTable local = new TemplateTable(run.getHasher(), Long.MAX_VALUE, _ -> {});
    int[] valueTemplateIndexes =
        run.getCompute()
            .call(() -> {
              local.add(column.getTemplates(), column.copyTemplateBounds());
              ValueBuffer valueTemplates = new ValueBuffer(valueCount, values.getDataBytes());
              DigitTemplates.splitAll(values.getValues(), valueCount, valueTemplates, valueNumbers);
              long[] bounds = new long[2 * valueCount];
              Arrays.setAll(bounds, i -> valueNumbers[i / 2]);
              return local.add(valueTemplates, bounds);
            });
    AddTemplates request =
        new AddTemplates(
            run.getTag(), plan.header().version(), local.packTemplates(), local.copyBounds());
    PackedLongs ownerIndexes = run.callOwner(plan.ownerIndex(), request);
    return new TemplateRegistration(plan, ownerIndexes, valueTemplateIndexes, valueNumbers);
  }

  /** Fetches the codes once all shards have registered, or null if they would be too wide. */
  StagedColumn.@Nullable CodeMapping fetchMapping(RunState run) {
    GetTemplateBases request =
        new GetTemplateBases(run.getTag(), plan.header().version(), ownerIndexes);
    long[] bases = run.callOwner(plan.ownerIndex(), request).unpack();
    if (bases.length == 0) {
      return null;
    }
    long[] valueCodes = new long[valueNumbers.length];
    for (int i = 0; i < valueCodes.length; i++) {
      valueCodes[i] = bases[valueTemplateIndexes[i]] + valueNumbers[i];
    }
    return new StagedColumn.CodeMapping(valueCodes, bases);
  }
}
