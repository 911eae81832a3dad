package dev.keymine.testing.analysts;

import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/analyst-benchmark}: measures a cluster that many users share. */
@Command(
    name = "analyst-benchmark",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      MixedScenario.class,
      IdleScenario.class,
      FloodScenario.class,
      SoakScenario.class
    })
public final class AnalystBenchmark {
  private AnalystBenchmark() {}

  public static void main(String[] arguments) {
    // The JDK keeps five idle connections by default; each further request would need a handshake.
    System.setProperty("http.maxConnections", String.valueOf(2 * WorkloadOptions.TABLE_COUNT));
    System.exit(new CommandLine(new AnalystBenchmark()).execute(arguments));
  }

  @Command(
      name = "generate",
      description = "Write one worker's shard of every table under ROOT/analysts.")
  void generateShards(
      @Mixin WorkloadOptions workload,
      @Option(names = "--data-root", required = true, paramLabel = "ROOT") Path dataRoot,
      @Option(names = "--shards", required = true, paramLabel = "S") int shardCount,
      @Option(names = "--only-shard", required = true, paramLabel = "I") int shardIndex) {
    Objects.checkIndex(shardIndex, shardCount);
    Stream.concat(workload.listCheckedTables().stream(), Stream.of(workload.createWideTable()))
        .toList()
        .parallelStream()
        .forEach(table -> table.writeShard(dataRoot, shardIndex, shardCount));
  }

  @Command(name = "reference", description = "Print the digest of every table's reference result.")
  void printExpectedResults(@Mixin WorkloadOptions workload) {
    workload.listCheckedTables().parallelStream()
        .map(ExpectedResults::computeLine)
        .forEach(System.out::println);
  }
}
