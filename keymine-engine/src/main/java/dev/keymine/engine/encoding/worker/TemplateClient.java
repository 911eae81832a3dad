package dev.keymine.engine.encoding.worker;

import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.dictionary.CodeShifts;
import dev.keymine.engine.encoding.dictionary.DictionaryOwner;
import dev.keymine.engine.encoding.dictionary.TemplateTable;
import dev.keymine.engine.encoding.protocol.ColumnPlan.TemplatePlan;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.AddTemplates;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.GetTemplateBases;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.TemplateIndexes;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.TemplateRanges;
import dev.keymine.engine.encoding.staging.StagedColumn;
import dev.keymine.engine.encoding.staging.StagedColumn.CodeMapping;
import dev.keymine.engine.encoding.staging.StagedShard;
import dev.keymine.engine.encoding.values.DigitTemplates;
import dev.keymine.engine.encoding.values.ValueBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Gets the codes of one shard's templates, with one request to each owner in each of two steps. */
final class TemplateClient {
  private static final int OWNER_CONCURRENCY = 16;

  private final RunState run;
  private final StagedShard staged;
  private final Map<Integer, List<Registration>> registrationsByOwner = new ConcurrentHashMap<>();

  /**
   * The templates of a column's table of values. The blocks that were staged before the column
   * changed to templates refer to whole values.
   *
   * @param templateIndexes by value; the column's own templates come first
   */
  private record ValueTemplates(int[] templateIndexes, long[] numbers) {
    CodeMapping createMapping(long[] bases) {
      long[] valueCodes = new long[numbers.length];
      for (int i = 0; i < valueCodes.length; i++) {
        valueCodes[i] = bases[templateIndexes[i]] + numbers[i];
      }
      return new CodeMapping(valueCodes, bases, 0);
    }
  }

  private record LocalTemplates(TemplateRanges ranges, ValueTemplates values) {}

  private record Registration(TemplateIndexes ownerIndexes, ValueTemplates values) {}

  TemplateClient(RunState run, StagedShard staged) {
    this.run = run;
    this.staged = staged;
  }

  void registerTemplates(List<TemplatePlan> plans) {
    Map<Integer, List<TemplatePlan>> plansByOwner = new HashMap<>();
    plans.forEach(
        plan -> plansByOwner.computeIfAbsent(plan.ownerIndex(), _ -> new ArrayList<>()).add(plan));
    Futures.runForEach(
        List.copyOf(plansByOwner.values()), OWNER_CONCURRENCY, this::registerWithOwner);
  }

  /**
   * Returns the codes by column index, once all shards have registered. A column whose codes would
   * be too wide is absent.
   */
  Map<Integer, ColumnMapping> fetchMappings() {
    Map<Integer, ColumnMapping> mappings = new ConcurrentHashMap<>();
    Futures.runForEach(
        List.copyOf(registrationsByOwner.keySet()),
        OWNER_CONCURRENCY,
        ownerIndex -> {
          List<Registration> registrations =
              Objects.requireNonNull(registrationsByOwner.remove(ownerIndex));
          List<TemplateIndexes> columns =
              registrations.stream().map(Registration::ownerIndexes).toList();
          List<PackedLongs> results =
              run.callOwner(
                      ownerIndex,
                      new GetTemplateBases(run.getTag(), columns),
                      DictionaryOwner::getTemplateBases)
                  .results();
          for (int i = 0; i < columns.size(); i++) {
            PackedLongs bases = results.get(2 * i);
            if (bases.count() > 0) {
              mappings.put(
                  columns.get(i).version().columnIndex(),
                  new ColumnMapping(
                      registrations.get(i).values.createMapping(bases.unpack()),
                      new CodeShifts(results.get(2 * i + 1).unpack())));
            }
          }
        });
    return mappings;
  }

  private void registerWithOwner(List<TemplatePlan> plans) {
    List<LocalTemplates> columns =
        Futures.mapConcurrently(
            plans,
            run.compute.getThreadCount(),
            plan -> run.compute.call(() -> collectTemplates(plan.header().version())));
    int ownerIndex = plans.getFirst().ownerIndex();
    List<PackedLongs> indexes =
        run.callOwner(
                ownerIndex,
                new AddTemplates(
                    run.getTag(), columns.stream().map(LocalTemplates::ranges).toList()),
                DictionaryOwner::addTemplates)
            .results();
    List<Registration> registrations = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      LocalTemplates local = columns.get(i);
      registrations.add(
          new Registration(
              new TemplateIndexes(local.ranges.version(), indexes.get(i)), local.values));
    }
    registrationsByOwner.put(ownerIndex, registrations);
  }

  private LocalTemplates collectTemplates(ColumnVersion version) {
    StagedColumn column = staged.getColumn(version.columnIndex());
    TemplateTable local = new TemplateTable(run.hasher, Long.MAX_VALUE, _ -> {});
    local.add(column.getTemplates(), column.copyTemplateBounds());
    ValueBuffer values = column.getValues();
    int valueCount = values.getCount();
    long[] numbers = new long[valueCount];
    ValueBuffer templates = new ValueBuffer(valueCount, values.getDataBytes());
    DigitTemplates.splitAll(values.getValues(), valueCount, templates, numbers);
    long[] bounds = new long[2 * valueCount];
    Arrays.setAll(bounds, i -> numbers[i / 2]);
    ValueTemplates valueTemplates = new ValueTemplates(local.add(templates, bounds), numbers);
    return new LocalTemplates(
        new TemplateRanges(version, local.packTemplates(), local.copyBounds()), valueTemplates);
  }
}
