package dev.keymine.common;

import java.nio.file.OpenOption;

/** File access that bypasses the page cache. */
public final class DirectIo {
  private DirectIo() {}

  /**
   * Returns the JDK's option for {@code O_DIRECT}, or throws {@code UnsupportedOperationException}.
   * The compiler has a warning for its class that cannot be suppressed.
   */
  public static OpenOption getOpenOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException("The JDK has no option for direct I/O", e);
    }
  }
}
