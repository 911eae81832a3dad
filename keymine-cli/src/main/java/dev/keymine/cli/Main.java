package dev.keymine.cli;

import dev.keymine.cli.admin.AuditCommand;
import dev.keymine.cli.admin.BackupCommand;
import dev.keymine.cli.admin.PruneCommand;
import dev.keymine.cli.admin.UserCommand;
import dev.keymine.cli.cluster.ClusterCommand;
import dev.keymine.cli.cluster.CoordinatorCommand;
import dev.keymine.cli.cluster.CredentialsCommand;
import dev.keymine.cli.cluster.WorkerCommand;
import dev.keymine.cli.command.RootCommand;
import dev.keymine.cli.generate.GenerateCommand;
import dev.keymine.cli.job.JobCommand;
import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.cli.profile.CheckCommand;
import dev.keymine.cli.profile.ExplainCommand;
import dev.keymine.cli.profile.ForeignKeysCommand;
import dev.keymine.cli.profile.JoinCommand;
import dev.keymine.cli.profile.ProfileCommand;
import dev.keymine.cli.profile.ViolationsCommand;
import dev.keymine.cli.result.ResultCommand;
import dev.keymine.cli.snapshot.SeriesCommand;
import dev.keymine.cli.snapshot.SnapshotCommand;
import dev.keymine.cli.snapshot.UploadCommand;
import dev.keymine.common.CarrierWatchdog;
import dev.keymine.common.Version;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ScopeType;

/** The {@code keymine} command. {@link OptionGroup} says why it has no annotations. */
public final class Main implements RootCommand {
  static {
    // Otherwise picocli searches every jar for Groovy, and initializes the classes of unused
    // converters.
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java.(sql|time).*");
  }

  private final ProcessEnvironment environment;

  private Main(ProcessEnvironment environment) {
    this.environment = environment;
  }

  public static void main(String[] arguments) {
    CarrierWatchdog.startWatching();
    int status = execute(ProcessEnvironment.createDefault(), arguments);
    // System.exit looks for a logger in every jar. Commands leave only daemon threads behind.
    if (status != ExitStatus.SUCCESS) {
      System.exit(status);
    }
  }

  /** Runs one command line and returns its exit status. */
  public static int execute(ProcessEnvironment environment, String... arguments) {
    for (String argument : arguments) {
      // The JVM puts this character in the place of bytes that it cannot decode.
      if (argument.indexOf('\uFFFD') >= 0) {
        environment.printMessage(
            "The argument \"%s\" is not valid %s, the encoding of the locale"
                .formatted(argument, System.getProperty("native.encoding")));
        return ExitStatus.BAD_USAGE;
      }
    }
    if (arguments.length > 0 && arguments[0].equals("help")) {
      return execute(
          environment,
          Stream.concat(Stream.of(arguments).skip(1), Stream.of("--help")).toArray(String[]::new));
    }
    CommandLine commandLine = createCommandLine(environment);
    Map<String, Supplier<Object>> subcommands = listSubcommands();
    // Picocli inspects each registered command by reflection, so only the named one is registered.
    if (arguments.length > 0 && subcommands.containsKey(arguments[0])) {
      subcommands.keySet().retainAll(Set.of(arguments[0]));
    }
    subcommands.forEach((name, factory) -> commandLine.addSubcommand(name, factory.get()));
    ErrorReporter errorReporter = new ErrorReporter(environment);
    return commandLine
        .registerConverter(Path.class, Path::of)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOut(new PrintWriter(environment.standardOutput(), true, StandardCharsets.UTF_8))
        .setErr(environment.standardError())
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter)
        .execute(arguments);
  }

  /** Creates the root command, without subcommands. */
  static CommandLine createCommandLine(ProcessEnvironment environment) {
    CommandSpec specification =
        CommandSpec.wrapWithoutInspection(new Main(environment))
            .name("keymine")
            .versionProvider(() -> new String[] {"keymine " + Version.CURRENT})
            .addOption(
                OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .scopeType(ScopeType.INHERIT)
                    .description("Show this help.")
                    .build())
            .addOption(
                OptionSpec.builder("--version")
                    .versionHelp(true)
                    .description("Show the version.")
                    .build());
    specification
        .usageMessage()
        .description("Finds every minimal key and functional dependency of a sharded table.")
        .synopsisSubcommandLabel("COMMAND")
        .footerHeading("%nExamples:%n")
        .footer(
            "  keymine profile shipments.csv",
            "  keymine explain shipments.csv --lhs postcode --rhs city",
            "  keymine job submit shipments-2027-01-07 --wait",
            "",
            "Exit status: 0 success, 1 failure, 2 bad usage or input, 3 partial result,%n4 a difference or violation.",
            "Run 'keymine COMMAND --help' for the options of a command.");
    return new CommandLine(specification);
  }

  /** Returns the factories of the subcommands, in the order of the help text. */
  static Map<String, Supplier<Object>> listSubcommands() {
    // A constructor reference would load its class at once; a lambda loads it when it is called.
    Map<String, Supplier<Object>> subcommands = new LinkedHashMap<>();
    subcommands.put("profile", () -> ProfileCommand.createSpecification());
    subcommands.put("explain", () -> new ExplainCommand());
    subcommands.put("check", () -> new CheckCommand());
    subcommands.put("violations", () -> new ViolationsCommand());
    subcommands.put("join", () -> JoinCommand.createSpecification());
    subcommands.put("foreign-keys", () -> new ForeignKeysCommand());
    subcommands.put("generate", () -> new GenerateCommand());
    subcommands.put("snapshot", () -> new SnapshotCommand());
    subcommands.put("upload", () -> new UploadCommand());
    subcommands.put("series", () -> new SeriesCommand());
    subcommands.put("job", () -> new JobCommand());
    subcommands.put("result", () -> new ResultCommand());
    subcommands.put("user", () -> new UserCommand());
    subcommands.put("audit", () -> new AuditCommand());
    subcommands.put("prune", () -> new PruneCommand());
    subcommands.put("backup", () -> new BackupCommand());
    subcommands.put("cluster", () -> new ClusterCommand());
    subcommands.put("coordinator", () -> new CoordinatorCommand());
    subcommands.put("worker", () -> new WorkerCommand());
    subcommands.put("credentials", () -> new CredentialsCommand());
    subcommands.put("completion", () -> new CompletionCommand());
    return subcommands;
  }

  @Override
  public ProcessEnvironment getEnvironment() {
    return environment;
  }
}
