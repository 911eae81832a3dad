package dev.keymine.cli;

import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.cli.process.StandardOutputStream;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into one line on standard error and an exit status. */
record ErrorReporter(ProcessEnvironment environment)
    implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException failure, String[] arguments) {
    CommandLine command = failure.getCommandLine();
    boolean unmatched = failure instanceof UnmatchedArgumentException;
    if (!unmatched && !command.getSubcommands().isEmpty()) {
      command.usage(environment.standardError());
      return ExitStatus.BAD_USAGE;
    }
    String hint = "see '" + command.getCommandSpec().qualifiedName() + " --help'";
    if (failure instanceof UnmatchedArgumentException unknown
        && !unknown.getSuggestions().isEmpty()) {
      hint = "did you mean " + String.join(" or ", unknown.getSuggestions()) + "?";
    }
    environment.printMessage(failure.getMessage() + " (" + hint + ")");
    return ExitStatus.BAD_USAGE;
  }

  @Override
  public int handleExecutionException(Exception failure, CommandLine command, ParseResult parsed) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof StandardOutputStream.BrokenPipeException) {
        return ExitStatus.BROKEN_PIPE;
      }
    }
    if (environment.variables().containsKey("KEYMINE_DEBUG")) {
      failure.printStackTrace(environment.standardError());
    }
    KeymineException classified = classifyFailure(failure);
    environment.printMessage(String.valueOf(classified.getMessage()));
    return ExitStatus.fromErrorCode(classified.getCode());
  }

  private static KeymineException classifyFailure(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException unchecked ->
          classifyFailure(Objects.requireNonNull(unchecked.getCause()));
      case NoSuchFileException missing ->
          new KeymineException(
              ErrorCode.NOT_FOUND, "No such file or directory: " + missing.getFile());
      case FileAlreadyExistsException existing ->
          new KeymineException(ErrorCode.CONFLICT, "File exists: " + existing.getFile());
      case AccessDeniedException denied ->
          new KeymineException(
              ErrorCode.PERMISSION_DENIED, "Permission denied: " + denied.getFile());
      case IOException other when other.getMessage() != null ->
          new KeymineException(ErrorCode.INTERNAL, String.valueOf(other.getMessage()));
      default -> KeymineException.from(failure);
    };
  }
}
