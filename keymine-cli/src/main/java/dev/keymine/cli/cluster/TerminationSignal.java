package dev.keymine.cli.cluster;

import dev.keymine.common.KeymineException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Delays the exit after SIGTERM. A shutdown hook cannot: while it runs, logging is closed, and a
 * library that registers a hook or a temporary file fails.
 */
final class TerminationSignal {
  /** That of the JVM's own handler. */
  private static final int EXIT_STATUS = 143;

  private TerminationSignal() {}

  /** Makes the first SIGTERM run {@code action} before the exit. A second one exits at once. */
  static void runBeforeExit(Runnable action) {
    AtomicBoolean received = new AtomicBoolean();
    Runnable handler =
        () -> {
          try {
            if (!received.getAndSet(true)) {
              action.run();
            }
          } finally {
            Runtime.getRuntime().exit(EXIT_STATUS);
          }
        };
    // By reflection, since javac's warning about jdk.unsupported cannot be suppressed.
    try {
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      MethodHandle run =
          MethodHandles.publicLookup()
              .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
              .bindTo(handler);
      signalType
          .getMethod("handle", signalType, handlerType)
          .invoke(
              null,
              signalType.getConstructor(String.class).newInstance("TERM"),
              MethodHandleProxies.asInterfaceInstance(
                  handlerType, MethodHandles.dropArguments(run, 0, signalType)));
    } catch (ReflectiveOperationException e) {
      throw KeymineException.from(e);
    }
  }
}
