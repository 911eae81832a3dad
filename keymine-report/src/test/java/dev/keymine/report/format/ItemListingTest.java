package dev.keymine.report.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.TestResults;
import dev.keymine.report.TestResults.Expanded;
import dev.keymine.report.TestTable;
import dev.keymine.report.model.ItemFilter;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.query.ResultPage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ItemListingTest {
  private static final int[] COLUMN_COUNTS = {1, 3, 12, 25, 64, 130, 1024};

  @Test
  void listsRandomResultsInBytewiseOrderWithinAnyMemoryBudget() throws IOException {
    for (int seed = 0; seed < 140; seed++) {
      Random random = new Random(seed);
      ProfileResult result =
          TestResults.generateResult(random, COLUMN_COUNTS[seed % 7], random.nextInt(300));
      String expected = TestResults.formatCanonical(TestResults.expandResult(result));
      assertThat(TestResults.format(ResultFormat.CANONICAL, result))
          .as("seed=%d", seed)
          .isEqualTo(expected);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      long budgetBytes = seed % 7 < 3 ? random.nextInt(500) : 10_000;
      ItemLister.writeItems(
          ResultReader.of(result), ItemFilter.ALL, new LineSyntax.Canonical(), budgetBytes, output);
      assertThat(output.toString(StandardCharsets.UTF_8)).as("seed=%d", seed).isEqualTo(expected);
    }
  }

  @Test
  void listsAndPagesResultOfSeveralBlocks() throws IOException {
    ProfileResult result = TestResults.generateResult(new Random(3), 200, 30_000);
    ResultReader reader = ResultReader.of(result);
    List<Expanded> expected = TestResults.expandResult(result);
    assertThat(reader.getBlocks().getBlockCount()).isGreaterThan(1);
    assertThat(
            TestResults.format(ResultFormat.CANONICAL, result)
                .equals(TestResults.formatCanonical(expected)))
        .isTrue();
    assertThat(new HashSet<>(readAllPages(reader, ItemFilter.ALL, ResultPage.MAX_LIMIT)))
        .hasSameSizeAs(expected);
  }

  @Test
  void appliesFiltersToListingsAndPages() throws IOException {
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      ProfileResult result = TestResults.generateResult(random, seed % 10 == 0 ? 130 : 9, 60);
      ResultReader reader = ResultReader.of(result);
      List<String> names = reader.getColumnNames();
      Supplier<List<String>> drawNames =
          () -> random.ints(random.nextInt(5) / 2, 0, names.size()).mapToObj(names::get).toList();
      int minLevel = random.nextInt(3);
      ItemFilter filter =
          new ItemFilter(
              random.nextBoolean() ? null : ItemKind.values()[random.nextInt(2)],
              minLevel,
              minLevel + random.nextInt(5),
              drawNames.get(),
              random.nextBoolean() ? List.of() : drawNames.get(),
              random.nextInt(4) == 0 ? names.get(random.nextInt(names.size())) : null);
      List<Expanded> expected =
          TestResults.expandResult(result).stream()
              .filter(item -> acceptsItem(filter, item.toItem(names)))
              .toList();
      assertThat(
              TestResults.format(ResultFormat.CANONICAL, reader, new FormatOptions("t", filter, 0)))
          .as("seed=%d", seed)
          .isEqualTo(TestResults.formatCanonical(expected));
      List<ResultItem> paged = readAllPages(reader, filter, 1 + random.nextInt(40));
      assertThat(paged)
          .as("seed=%d", seed)
          .hasSameSizeAs(expected)
          .isSortedAccordingTo(
              Comparator.<ResultItem>comparingInt(item -> item.lhs().size())
                  .thenComparing(item -> item.rhs() != null));
      assertThat(Set.copyOf(paged))
          .isEqualTo(expected.stream().map(item -> item.toItem(names)).collect(Collectors.toSet()));
    }
  }

  @Test
  void listsEmptyKeyOfSingleRow() throws IOException {
    assertThat(
            TestResults.format(
                ResultFormat.CANONICAL, TestTable.parse("a b", "1 2").computeResult()))
        .isEqualTo("FD ->0\nFD ->1\nUCC \n");
  }

  @Test
  void preservesUnusualNamesInJsonLines() throws IOException {
    ProfileResult result =
        TestTable.createOrderLines().withNames(TestTable.UNUSUAL_NAMES).computeResult();
    List<ResultItem> parsed = new ArrayList<>();
    for (String line : TestResults.format(ResultFormat.JSONL, result).lines().toList()) {
      parsed.add(new ObjectMapper().readValue(line, ResultItem.class));
    }
    assertThat(parsed)
        .containsExactlyInAnyOrderElementsOf(
            TestResults.expandResult(result).stream()
                .map(item -> item.toItem(TestTable.UNUSUAL_NAMES))
                .toList());
  }

  @Test
  void keepsNamesAsTextInCsv() throws IOException {
    TestTable table = TestTable.parse("=1+1 a,b;c @x id", "1 1 5 1", "1 2 5 2", "2 1 5 3");
    assertThat(TestResults.format(ResultFormat.CSV, table.computeResult()).lines())
        .startsWith("kind,lhs,level,rhs", "fd,\"\",0,\"\"\"@x\"\"\"")
        .contains("fd,\"\"\"=1+1\"\", \"\"a,b\\u003bc\"\"\",2,\"id\"", "key,\"id\",1,");
  }

  @Test
  void propagatesOutputFailure() {
    OutputStream closedStream =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            throw new IOException("Broken pipe");
          }
        };
    ResultReader reader = ResultReader.of(TestResults.generateResult(new Random(3), 40, 20_000));
    assertThatThrownBy(
            () -> ResultFormat.CANONICAL.write(reader, FormatOptions.DEFAULT, closedStream))
        .hasMessage("Broken pipe");
  }

  @Test
  void refusesInvalidQueries() {
    ResultReader reader = ResultReader.of(TestTable.createOrderLines().computeResult());
    ItemFilter filter = new ItemFilter(null, 0, 9, List.of("nope"), List.of(), null);
    assertThatThrownBy(() -> ResultPage.read(reader, filter, 0, 10))
        .hasMessageContaining("Unknown column nope");
    assertThatThrownBy(() -> ResultPage.read(reader, ItemFilter.ALL, -1, 10))
        .hasMessageContaining("offset=-1");
    assertThatThrownBy(
            () -> TestResults.format(ResultFormat.SQL, reader, new FormatOptions("t", filter, 0)))
        .hasMessageContaining("takes no filter");
    assertThatThrownBy(() -> ResultFormat.parse("xml")).hasMessageContaining("canonical");
    assertThat(ResultPage.read(reader, ItemFilter.ALL, Long.MAX_VALUE, 10).items()).isEmpty();
  }

  private static List<ResultItem> readAllPages(ResultReader reader, ItemFilter filter, int limit) {
    List<ResultItem> items = new ArrayList<>();
    ResultPage page;
    do {
      page = ResultPage.read(reader, filter, items.size(), limit);
    } while (items.addAll(page.items()));
    assertThat(page.totalCount()).isEqualTo(items.size());
    return items;
  }

  private static boolean acceptsItem(ItemFilter filter, ResultItem item) {
    return (filter.kind() == null || filter.kind().toString().equals(item.kind()))
        && item.lhs().size() >= filter.minLevel()
        && item.lhs().size() <= filter.maxLevel()
        && item.lhs().containsAll(filter.lhsColumns())
        && filter.columns().stream()
            .allMatch(name -> item.lhs().contains(name) || name.equals(item.rhs()))
        && (filter.rhsColumn() == null || filter.rhsColumn().equals(item.rhs()));
  }
}
