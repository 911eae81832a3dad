package dev.keymine.rpc.socket;

/** Loads the logging classes at the first message, which a healthy node never writes. */
final class TransportLog {
  private static final System.Logger LOGGER = System.getLogger(TransportLog.class.getPackageName());

  private TransportLog() {}

  static void logWarning(String message) {
    LOGGER.log(System.Logger.Level.WARNING, message);
  }

  static void logWarning(String message, Throwable cause) {
    LOGGER.log(System.Logger.Level.WARNING, message, cause);
  }
}
