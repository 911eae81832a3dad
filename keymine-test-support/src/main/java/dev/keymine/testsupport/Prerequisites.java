package dev.keymine.testsupport;

import java.nio.file.Files;
import java.nio.file.Path;
import org.opentest4j.TestAbortedException;

/** The only ways to skip a test. Checkstyle forbids JUnit's assumptions and conditions. */
public final class Prerequisites {
  /** {@code .ci/run} installs every program and sets this variable. */
  private static final String REQUIRE_PROGRAMS_VARIABLE = "KEYMINE_REQUIRE_PROGRAMS";

  private Prerequisites() {}

  /**
   * Unless {@code installed}, skips the test, or fails it if {@code KEYMINE_REQUIRE_PROGRAMS} is
   * set.
   *
   * @param message names the program and how to install it
   */
  public static void requireProgram(boolean installed, String message) {
    if (installed) {
      return;
    }
    if (System.getenv(REQUIRE_PROGRAMS_VARIABLE) != null) {
      throw new AssertionError(message + "; " + REQUIRE_PROGRAMS_VARIABLE + " forbids a skip");
    }
    throw new TestAbortedException(message);
  }

  /** Skips the test unless {@code path} exists. Public data sets are not in the repository. */
  public static void requireDataset(Path path) {
    if (!Files.exists(path)) {
      throw new TestAbortedException(path + " is absent");
    }
  }
}
