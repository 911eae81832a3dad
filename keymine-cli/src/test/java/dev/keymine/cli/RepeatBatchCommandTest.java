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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that differ in a generated id are duplicates only if they were inserted as a batch. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RepeatBatchCommandTest {
  private static final int BOOKING_COUNT = 10_000;
  private static final String DUPLICATES = "rows are duplicates of the key (booking)";
  private static final String REPEATS = "rows repeat a value of the key (booking)";
  private static final IntUnaryOperator NO_PARTITION = _ -> 0;

  @TempDir Path directory;
  private final boolean hasRandomIds;
  private final SplittableRandom random = new SplittableRandom(1);

  /** Booking {@code i} has its first row at the time {@code i}. */
  private record Insert(double time, int booking) {}

  RepeatBatchCommandTest(boolean hasRandomIds) {
    this.hasRandomIds = hasRandomIds;
  }

  @Test
  void callsNoAttendeesDuplicatesThatAreSortedByTheirTicket() throws IOException {
    IntPredicate isDuo = booking -> booking % 97 == 0;
    assertThat(profileTable(isDuo, this::drawLaterTime, booking -> isDuo.test(booking) ? 1 : 0))
        .contains(REPEATS);
  }

  @Test
  void callsNoAttendeesOfAPresaleDuplicates() throws IOException {
    IntPredicate isDuo = booking -> booking < 100;
    assertThat(profileTable(isDuo, this::drawLaterTime, NO_PARTITION)).contains(REPEATS);
    assertThat(profileTable(isDuo, this::drawLaterTime, booking -> isDuo.test(booking) ? 1 : 0))
        .contains(REPEATS);
  }

  /** Each day's second attendees register in the same order on the next day. */
  @Test
  void callsNoAttendeesDuplicatesThatEndEachPartition() throws IOException {
    assertThat(
            profileTable(
                booking -> booking % 97 == 0,
                booking -> booking + 1000.5,
                booking -> booking / 1000))
        .contains(REPEATS);
  }

  @Test
  void callsABatchDuplicates() throws IOException {
    assertThat(
            profileTable(
                booking -> booking / 100 == 7, booking -> 799 + booking / 1000.0, NO_PARTITION))
        .contains(DUPLICATES);
    assertThat(
            profileTable(
                booking -> booking % 97 == 0,
                _ -> BOOKING_COUNT + random.nextDouble(),
                NO_PARTITION))
        .contains(DUPLICATES);
  }

  private double drawLaterTime(int booking) {
    return random.nextDouble(booking, BOOKING_COUNT);
  }

  /** Numbers the rows in the order of their inserts, and then sorts them by partition. */
  private String profileTable(
      IntPredicate isRepeated, IntToDoubleFunction getRepeatTime, IntUnaryOperator getPartition)
      throws IOException {
    List<Insert> inserts = new ArrayList<>();
    for (int booking = 0; booking < BOOKING_COUNT; booking++) {
      inserts.add(new Insert(booking, booking));
      if (isRepeated.test(booking)) {
        inserts.add(new Insert(getRepeatTime.applyAsDouble(booking), booking));
      }
    }
    inserts.sort(Comparator.comparingDouble(Insert::time));
    Stream<String> rows =
        IntStream.range(0, inserts.size())
            .boxed()
            .sorted(Comparator.comparingInt(id -> getPartition.applyAsInt(inserts.get(id).booking)))
            .map(id -> formatRow(id, inserts.get(id).booking));
    Path table =
        Files.write(
            directory.resolve("attendees.csv"),
            Stream.concat(Stream.of("attendee_id,booking,concert,customer"), rows).toList());
    return CommandResult.runCommand(Map.of(), "profile", table).assertSuccess();
  }

  private String formatRow(int id, int booking) {
    SplittableRandom content = new SplittableRandom(booking);
    return "%s,B%07d,%d,%d"
        .formatted(
            hasRandomIds ? new UUID(random.nextLong(), random.nextLong()) : id + 1,
            booking,
            content.nextInt(200),
            content.nextInt(5000));
  }
}
