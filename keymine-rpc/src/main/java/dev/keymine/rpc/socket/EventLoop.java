package dev.keymine.rpc.socket;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/**
 * A platform thread that does all I/O of its connections and never runs a handler. Heartbeats
 * therefore continue while handlers occupy every carrier of the virtual threads.
 */
final class EventLoop implements AutoCloseable {
  /** The silence timeout, in ticks. Counting ticks ignores the time that this process is paused. */
  static final int TICKS_PER_SILENCE_TIMEOUT = 10;

  /** A loop that moves this much in one tick may be filling a link. */
  private static final int LOADED_BYTES_PER_TICK = 256 << 10;

  /** A channel's state. Its methods run on the loop's thread, and a failure closes it. */
  interface Handler {
    void handleEvents(int readyOperations) throws IOException;

    void handleTick() throws IOException;

    void close(Throwable cause);
  }

  private final Selector selector;
  private final Thread thread;
  private final long tickNanos;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean awake = new AtomicBoolean();
  private volatile boolean stopped;
  private volatile boolean suspended;

  final LongAdder sentBytes = new LongAdder();
  final LongAdder receivedBytes = new LongAdder();

  // Used only by the loop's thread.
  private long bytesAtLastTick;
  private int remainingLoadedTicks;
  private final IoBuffers buffers = new IoBuffers();
  private final Set<Handler> handlers = new HashSet<>();
  private final Set<Handler> pendingWriters = new LinkedHashSet<>();

  EventLoop(String name, Duration silenceTimeout) throws IOException {
    selector = Selector.open();
    tickNanos = silenceTimeout.toNanos() / TICKS_PER_SILENCE_TIMEOUT;
    thread = Thread.ofPlatform().daemon().name(name).start(this::runLoop);
  }

  /** Queues {@code task} for the loop's thread. Returns false if it will never run. */
  boolean submitTask(Runnable task) {
    tasks.add(task);
    if (!awake.getAndSet(true)) {
      selector.wakeup();
    }
    return !(stopped && tasks.remove(task));
  }

  /** See {@link SocketTransport#setSuspended}. Any thread may call this. */
  void setSuspended(boolean isSuspended) {
    suspended = isSuspended;
  }

  boolean isSuspended() {
    return suspended;
  }

  /** Returns whether this loop has moved bulk data within the longest silence that is tolerated. */
  boolean isLoaded() {
    return remainingLoadedTicks > 0;
  }

  void requireNotSuspended() throws IOException {
    if (suspended) {
      throw new IOException("The transport of this node is suspended");
    }
  }

  void addHandler(Handler handler) {
    handlers.add(handler);
  }

  void removeHandler(Handler handler) {
    handlers.remove(handler);
  }

  SelectionKey registerChannel(SelectableChannel channel, int operations, Handler handler)
      throws IOException {
    SelectionKey previous = channel.keyFor(selector);
    if (previous != null && !previous.isValid()) {
      // The key that the acceptor has cancelled stays registered until the next selection.
      selector.selectNow();
    }
    return channel.configureBlocking(false).register(selector, operations, handler);
  }

  /**
   * Lets {@code handler} write after the queued tasks, so that their frames share a system call.
   */
  void scheduleWrite(Handler handler) {
    pendingWriters.add(handler);
  }

  IoBuffers getBuffers() {
    return buffers;
  }

  /** Closes all channels, and waits for the thread. */
  @Override
  public void close() {
    stopped = true;
    selector.wakeup();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  static void closeChannel(Closeable channel) {
    try {
      channel.close();
    } catch (IOException e) {
      TransportLog.logWarning("Cannot close " + channel, e);
    }
  }

  private void runLoop() {
    long nextTickNanos = System.nanoTime() + tickNanos;
    while (!stopped) {
      try {
        processEvents(nextTickNanos);
        if (System.nanoTime() - nextTickNanos >= 0) {
          nextTickNanos = System.nanoTime() + tickNanos;
          processTick();
        }
      } catch (IOException | RuntimeException | Error e) {
        // Typically a transient OutOfMemoryError. Without this thread, requests would never end.
        TransportLog.logWarning("The event loop failed", e);
      }
    }
    runTasks();
    for (Handler handler : List.copyOf(handlers)) {
      handler.close(new IOException("The transport is closed"));
    }
    buffers.trimPool(0);
    closeChannel(selector);
  }

  private void processEvents(long deadlineNanos) throws IOException {
    awake.set(false);
    if (tasks.isEmpty() && pendingWriters.isEmpty()) {
      selector.select(Math.max(0, deadlineNanos - System.nanoTime()) / 1_000_000 + 1);
    } else {
      selector.selectNow();
    }
    awake.set(true);
    runTasks();
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.isValid()) {
        dispatchEvents((Handler) key.attachment(), key.readyOps());
      }
    }
    selector.selectedKeys().clear();
    runTasks();
    List<Handler> writers = List.copyOf(pendingWriters);
    pendingWriters.clear();
    for (Handler writer : writers) {
      dispatchEvents(writer, SelectionKey.OP_WRITE);
    }
  }

  private void runTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }

  private void processTick() {
    long bytes = sentBytes.sum() + receivedBytes.sum();
    remainingLoadedTicks =
        bytes - bytesAtLastTick >= LOADED_BYTES_PER_TICK
            ? FailureDetector.EXTENDED_TIMEOUT_TICKS
            : Math.max(0, remainingLoadedTicks - 1);
    bytesAtLastTick = bytes;
    for (Handler handler : List.copyOf(handlers)) {
      try {
        handler.handleTick();
      } catch (IOException e) {
        handler.close(e);
      }
    }
    buffers.trimPool(1);
  }

  private static void dispatchEvents(Handler handler, int readyOperations) {
    try {
      handler.handleEvents(readyOperations);
    } catch (IOException | RuntimeException | Error e) {
      handler.close(e);
    }
  }
}
