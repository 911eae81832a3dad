package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Rows that differ in a generated id get the warning with their count, in every layout. */
@ParameterizedClass
@EnumSource(GeneratedIdCommandTest.IdKind.class)
class GeneratedIdCommandTest {
  private static final int BOOKING_COUNT = 10_000;
  private static final IntPredicate IS_PRESALE = booking -> booking < 100;
  private static final IntPredicate IS_SCATTERED = booking -> booking % 100 == 0;
  private static final IntUnaryOperator NO_PARTITION = _ -> 0;

  @TempDir Path directory;
  private final IdKind idKind;
  private final SplittableRandom random = new SplittableRandom(1);

  enum IdKind {
    SEQUENCE,
    SHARD_RANGE,
    RANDOM
  }

  /** Booking {@code i} has its first row at the time {@code i}. */
  private record Insert(double time, int booking) {}

  GeneratedIdCommandTest(IdKind idKind) {
    this.idKind = idKind;
  }

  @Test
  void countsAttendeesThatAreSortedByTheirTicket() throws IOException {
    assertCountWarning(IS_SCATTERED, this::drawLaterTime, partitionBy(IS_SCATTERED), 1);
  }

  @Test
  void countsAttendeesOfAPresale() throws IOException {
    assertCountWarning(IS_PRESALE, this::drawLaterTime, NO_PARTITION, 1);
    assertCountWarning(IS_PRESALE, this::drawLaterTime, partitionBy(IS_PRESALE), 1);
  }

  /** Each day's second attendees register in the same order on the next day. */
  @Test
  void countsAttendeesThatEndEachPartition() throws IOException {
    assertCountWarning(IS_SCATTERED, booking -> booking + 1000.5, booking -> booking / 1000, 1);
  }

  /** The first and the second attendees form parallel runs in different files. */
  @Test
  void countsAttendeesInRoundRobinShards() throws IOException {
    assertCountWarning(IS_PRESALE, booking -> booking + 0.5, NO_PARTITION, 2);
    assertCountWarning(IS_SCATTERED, booking -> booking + 0.5, partitionBy(IS_SCATTERED), 4);
  }

  /** A batch that is sent again writes the same files. */
  @Test
  void countsAttendeesThatRegisterAfterTheSale() throws IOException {
    assertCountWarning(IS_PRESALE, booking -> 99.5 + booking / 1000.0, NO_PARTITION, 1);
    assertCountWarning(IS_SCATTERED, _ -> BOOKING_COUNT + random.nextDouble(), NO_PARTITION, 1);
  }

  private static IntUnaryOperator partitionBy(IntPredicate isDuo) {
    return booking -> isDuo.test(booking) ? 1 : 0;
  }

  private double drawLaterTime(int booking) {
    return random.nextDouble(booking, BOOKING_COUNT);
  }

  /** Sorts the rows by partition and time, and deals them round-robin to the shards. */
  private void assertCountWarning(
      IntPredicate isRepeated,
      IntToDoubleFunction getRepeatTime,
      IntUnaryOperator getPartition,
      int shardCount)
      throws IOException {
    List<Insert> inserts = new ArrayList<>();
    for (int booking = 0; booking < BOOKING_COUNT; booking++) {
      inserts.add(new Insert(booking, booking));
      if (isRepeated.test(booking)) {
        inserts.add(new Insert(getRepeatTime.applyAsDouble(booking), booking));
      }
    }
    inserts.sort(Comparator.comparingDouble(Insert::time));
    List<Integer> insertIndexes =
        IntStream.range(0, inserts.size())
            .boxed()
            .sorted(Comparator.comparingInt(i -> getPartition.applyAsInt(inserts.get(i).booking)))
            .toList();
    Path table = Files.createTempDirectory(directory, "attendees");
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      List<String> lines = new ArrayList<>(List.of("attendee_id,booking,concert,customer"));
      for (int row = shardIndex; row < inserts.size(); row += shardCount) {
        int insertIndex = insertIndexes.get(row);
        Object id =
            switch (idKind) {
              case SEQUENCE -> insertIndex + 1;
              case SHARD_RANGE -> shardIndex * 1_000_000 + lines.size();
              case RANDOM -> new UUID(random.nextLong(), random.nextLong());
            };
        lines.add(formatRow(id, inserts.get(insertIndex).booking));
      }
      Files.write(table.resolve("part-" + shardIndex + ".csv"), lines);
    }
    assertThat(CommandResult.runCommand(Map.of(), "profile", table).assertSuccess())
        .contains("WARNING: 100 rows repeat a value of the key (booking)")
        .doesNotContain("duplicate");
  }

  private static String formatRow(Object id, int booking) {
    SplittableRandom content = new SplittableRandom(booking);
    return "%s,B%07d,%d,%d".formatted(id, booking, content.nextInt(200), content.nextInt(5000));
  }
}
