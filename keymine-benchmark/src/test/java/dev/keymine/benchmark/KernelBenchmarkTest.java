package dev.keymine.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.kernel.region.ScalarKernel;
import dev.keymine.lattice.PackedSets;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records a job on a table of independent columns, and replays it. */
class KernelBenchmarkTest {
  private static final int ROW_COUNT = 80_000;
  private static final int COLUMN_COUNT = 18;
  private static final Compute COMPUTE = new SequentialCompute();

  @TempDir static Path root;
  private static List<Recording> recordings;

  /** The recording with the most expected sets. */
  private static Recording largest;

  @BeforeAll
  static void recordAllPivots() throws IOException {
    // Nothing is timed here, so another JMH process on this machine does no harm.
    System.setProperty("jmh.ignoreLock", "true");
    SplittableRandom random = new SplittableRandom(1);
    List<String> lines = new ArrayList<>();
    for (int row = -1; row < ROW_COUNT; row++) {
      boolean isHeader = row < 0;
      lines.add(
          IntStream.range(0, COLUMN_COUNT)
              .mapToObj(
                  column -> isHeader ? "c" + column : "v" + random.nextInt(4 + column * column))
              .collect(Collectors.joining(",")));
    }
    Files.write(root.resolve("table.csv"), lines);
    recordings = recordPivots("all");
    largest =
        recordings.stream()
            .max(
                Comparator.comparingLong(recording ->
                    recording.rounds().stream()
                        .mapToLong(round -> round.expectedSets().countSets())
                        .sum()))
            .orElseThrow();
  }

  @Test
  void recordsEveryRowOfEachPivotOnce() {
    assertThat(recordings)
        .hasSizeGreaterThan(3)
        .allSatisfy(recording -> assertThat(recording.countRows()).isEqualTo(ROW_COUNT));
  }

  @Test
  void recordsAFractionOfTheNamedPivot() throws IOException {
    assertThat(recordPivots("half", "--pivot", largest.pivot(), "--fraction", "0.5"))
        .singleElement()
        .satisfies(recording -> {
          assertThat(recording.pivot()).isEqualTo(largest.pivot());
          assertThat(recording.countRows()).isBetween(ROW_COUNT / 4L, ROW_COUNT * 3L / 4);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "0.1"})
  void printsTheTimeAndOperationsOfEachRow(String newRowShare) {
    assertThat(
            runCommand(
                0,
                "replay",
                root.resolve("all").toString(),
                "--kernel=scalar",
                "--new-row-share",
                newRowShare,
                "--jmh=-wi 0 -i 1 -r 1ms"))
        .containsPattern("\\| scalar \\| [1-9]\\d* \\(\\d+-\\d+\\) \\| [1-9]");
  }

  @Test
  void failsIfTheReplayFindsMoreThanTheRecording() throws IOException {
    Path file = root.resolve("emptied.cbor");
    new Recording(
            largest.pivot(),
            largest.memoryBytes(),
            0,
            0,
            largest.rounds().stream()
                .map(round ->
                    new RecordedRound(
                        round.task(),
                        round.knownSets(),
                        round.partitions(),
                        new PackedSets(1, List.of())))
                .toList())
        .writeFile(file);

    assertThat(
            runCommand(1, "replay", file.toString(), "--kernel=scalar", "--jmh=-wi 0 -i 1 -r 1ms"))
        .contains("refutes more than the recording");
  }

  @Test
  void detectsMissedSets() {
    RoundReplay round =
        RoundReplay.create(largest.rounds().getFirst(), largest.memoryBytes(), COMPUTE);

    round.verifySets(
        round
            .searchPartitions(new KernelSelector(new ScalarKernel()), COMPUTE)
            .agreeSets()
            .unpackSets(COMPUTE));

    assertThatThrownBy(() -> round.verifySets(new long[1][0]))
        .hasMessageContaining("missed the agree set");
  }

  private static List<Recording> recordPivots(String directoryName, String... options)
      throws IOException {
    Path directory = root.resolve(directoryName);
    var _ =
        runCommand(
            0,
            Stream.concat(
                    Stream.of(
                        "record",
                        root.resolve("table.csv").toString(),
                        "--output-directory",
                        directory.toString()),
                    Stream.of(options))
                .toArray(String[]::new));
    return Recording.readFiles(directory);
  }

  private static String runCommand(int expectedExitCode, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        KernelBenchmarkCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
