package dev.keymine.testsupport;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Loopback ports for servers that bind later, or restart. A port that the system has assigned to a
 * closed socket can go to any other socket meanwhile.
 */
public final class Ports {
  // Below the ephemeral ports, and those that 'cluster start' selects.
  private static final int FIRST_PORT = 9_100;
  private static final int LAST_PORT = 11_999;

  /** A lock on the byte at a port's number keeps other test processes from using that port. */
  private static @Nullable FileChannel lockFile;

  private static int nextPort = FIRST_PORT;

  private Ports() {}

  /** Returns a free port, which stays reserved until this process ends. */
  public static synchronized int reservePort() throws IOException {
    if (lockFile == null) {
      Path path =
          Path.of(
              System.getProperty("java.io.tmpdir"),
              "keymine-ports-" + System.getProperty("user.name"));
      lockFile = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
    while (nextPort <= LAST_PORT) {
      int port = nextPort++;
      if (lockFile.tryLock(port, 1, /* shared= */ false) != null && isFree(port)) {
        return port;
      }
    }
    throw new BindException("No port from " + FIRST_PORT + " to " + LAST_PORT + " is free");
  }

  private static boolean isFree(int port) throws IOException {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (BindException used) {
      return false;
    }
  }
}
