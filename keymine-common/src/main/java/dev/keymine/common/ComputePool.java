package dev.keymine.common;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of threads shared fairly between accounts: the next task comes from the account that has
 * used the least CPU time for its weight, and its task groups take turns. However many other
 * accounts there are, the guaranteed ones together get five sixths of the time that they ask for.
 *
 * <p>A task cannot be preempted. For each that overruns its time slice, an overflow thread serves
 * the other accounts, and the operating system shares the core between the two.
 */
public class ComputePool implements AutoCloseable {
  /**
   * Charged when a task starts and corrected when it ends, so that threads spread over accounts.
   */
  private static final long ESTIMATED_TASK_NANOS = 1_000_000;

  /** The CPU time of guaranteed accounts that earns the others one unit of credit. */
  private static final int GUARANTEED_NANOS_PER_CREDIT = 5;

  /** The credit of each thread is at most this, and expires after as long without being earned. */
  private static final long MAX_CREDIT_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * While there is credit, another account precedes the guaranteed ones until it is ahead of them
   * by this CPU time for each thread and unit of its weight. A short job so runs at full speed.
   */
  private static final long BURST_NANOS = Duration.ofMillis(1250).toNanos();

  private static final long TIME_SLICE_NANOS = Duration.ofMillis(25).toNanos();
  private static final long OVERFLOW_IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  private final int threadCount;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition taskAvailable = lock.newCondition();
  private final Condition overflowTaskAvailable = lock.newCondition();

  // The lock also guards the fields of Account and Group.
  @GuardedBy("lock")
  private final Map<String, Account> activeAccounts = new HashMap<>();

  @GuardedBy("lock")
  private long virtualTime;

  /**
   * The idle accounts that are ahead of {@link #virtualTime}. Otherwise an account that submits one
   * task at a time would always go first, whatever its weight.
   */
  @GuardedBy("lock")
  private final Map<String, Account> idleAccounts = new HashMap<>();

  /** The CPU time that other accounts may still use while they delay a guaranteed one. */
  @GuardedBy("lock")
  private long creditNanos;

  @GuardedBy("lock")
  private long lastCreditNanos = System.nanoTime();

  @GuardedBy("lock")
  private long lastTaskEndNanos = System.nanoTime();

  @GuardedBy("lock")
  private int startedThreadCount;

  @GuardedBy("lock")
  private int idleThreadCount;

  @GuardedBy("lock")
  private int overflowThreadCount;

  @GuardedBy("lock")
  private int overflowTaskCount;

  @GuardedBy("lock")
  private long lastContentionNanos;

  @GuardedBy("lock")
  private boolean closed;

  public ComputePool(int threadCount) {
    this.threadCount = threadCount;
  }

  /** Returns a view whose tasks are charged to {@code accountName} at 1 / {@code weight}. */
  public Compute getShare(String accountName, int weight, boolean guaranteed) {
    LongAdder taskNanos = new LongAdder();
    return new Compute() {
      @Override
      public long getTaskNanos() {
        return taskNanos.sum();
      }

      @Override
      public TaskGroup createGroup() {
        return new Group(accountName, weight, guaranteed, taskNanos);
      }

      @Override
      public int getThreadCount() {
        return threadCount;
      }
    };
  }

  /** Returns the time since the last task ended, or zero while any task is pending. */
  public Duration getIdleTime() {
    lock.lock();
    try {
      return Duration.ofNanos(activeAccounts.isEmpty() ? System.nanoTime() - lastTaskEndNanos : 0);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      taskAvailable.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void runTasks() {
    lock.lock();
    try {
      while (true) {
        if (tryRunTask(_ -> true, /* sharesCore= */ false)) {
          continue;
        }
        if (closed) {
          startedThreadCount--;
          return;
        }
        idleThreadCount++;
        taskAvailable.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
  }

  @GuardedBy("lock")
  private void signalOverflowThread() {
    lastContentionNanos = System.nanoTime();
    if (overflowThreadCount < threadCount) {
      overflowThreadCount++;
      Thread.ofPlatform().daemon().name("compute-overflow").start(this::runOverflowTasks);
    }
    overflowTaskAvailable.signal();
  }

  /** Ends once accounts have stopped competing for threads. */
  private void runOverflowTasks() {
    lock.lock();
    try {
      runWhileContended();
    } finally {
      lock.unlock();
    }
  }

  @GuardedBy("lock")
  private void runWhileContended() {
    try {
      do {
        if (!tryRunOverflowTask()) {
          var _ = overflowTaskAvailable.awaitNanos(TIME_SLICE_NANOS);
        }
      } while (!closed && System.nanoTime() - lastContentionNanos < OVERFLOW_IDLE_NANOS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      overflowThreadCount--;
    }
  }

  @GuardedBy("lock")
  private boolean tryRunOverflowTask() {
    long nowNanos = System.nanoTime();
    if (activeAccounts.size() > 1) {
      lastContentionNanos = nowNanos;
    }
    int overrunCount =
        activeAccounts.values().stream().mapToInt(each -> each.countOverruns(nowNanos)).sum();
    int freeCount = overrunCount - overflowTaskCount;
    if (freeCount <= 0) {
      return false;
    }
    overflowTaskCount++;
    boolean ran =
        tryRunTask(account -> account.countOverruns(nowNanos) < freeCount, /* sharesCore= */ true);
    overflowTaskCount--;
    return ran;
  }

  /**
   * Runs the next task of an {@code eligible} account, and returns whether there was one.
   *
   * @param sharesCore whether the task also delays running tasks, and not only queued ones
   */
  @GuardedBy("lock")
  private boolean tryRunTask(Predicate<Account> eligible, boolean sharesCore) {
    boolean delaysGuaranteed = false;
    for (Account account : activeAccounts.values()) {
      delaysGuaranteed |= account.guaranteed && (sharesCore || !account.readyGroups.isEmpty());
    }
    Account next = findNextAccount(delaysGuaranteed && creditNanos < 0, eligible);
    if (next != null) {
      updateCredit(next, delaysGuaranteed, runNextTask(next, sharesCore));
    }
    return next != null;
  }

  @GuardedBy("lock")
  private @Nullable Account findNextAccount(boolean guaranteedOnly, Predicate<Account> eligible) {
    Account next = null;
    for (Account account : activeAccounts.values()) {
      if (!account.readyGroups.isEmpty()
          && (account.guaranteed || !guaranteedOnly)
          && eligible.test(account)
          && (next == null || computeRank(account) < computeRank(next))) {
        next = account;
      }
    }
    return next;
  }

  private long computeRank(Account account) {
    return account.usedTime + (account.guaranteed ? threadCount * BURST_NANOS : 0);
  }

  @GuardedBy("lock")
  private void updateCredit(Account account, boolean delayedGuaranteed, long taskNanos) {
    if (account.guaranteed) {
      creditNanos =
          Math.min(
              creditNanos + taskNanos / GUARANTEED_NANOS_PER_CREDIT,
              threadCount * MAX_CREDIT_NANOS);
      lastCreditNanos = lastTaskEndNanos;
    } else if (delayedGuaranteed) {
      creditNanos -= taskNanos;
    }
  }

  /** Returns the task's duration in nanoseconds. */
  @GuardedBy("lock")
  private long runNextTask(Account account, boolean sharesCore) {
    long minUsedTime = account.usedTime;
    for (Account other : activeAccounts.values()) {
      minUsedTime =
          other.readyGroups.isEmpty() ? minUsedTime : Math.min(minUsedTime, other.usedTime);
    }
    virtualTime = Math.max(virtualTime, minUsedTime);
    Group group = account.readyGroups.removeFirst();
    Runnable task = group.queuedTasks.removeFirst();
    if (!group.queuedTasks.isEmpty()) {
      account.readyGroups.addLast(group);
    }
    account.usedTime += ESTIMATED_TASK_NANOS / group.weight;
    boolean skipped = group.failure != null;
    Throwable failure = null;
    long startNanos = System.nanoTime();
    if (!sharesCore) {
      account.taskStartNanos.add(startNanos);
    }
    lock.unlock();
    try {
      if (!skipped) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    } finally {
      lock.lock();
    }
    account.taskStartNanos.removeFirstOccurrence(startNanos);
    lastTaskEndNanos = System.nanoTime();
    long taskNanos = lastTaskEndNanos - startNanos;
    group.viewNanos.add(taskNanos);
    account.usedTime += (taskNanos - ESTIMATED_TASK_NANOS) / group.weight;
    if (group.failure == null) {
      group.failure = failure;
    }
    if (--account.pendingCount == 0) {
      deactivateAccount(group.accountName, account);
    }
    if (--group.pendingCount == 0) {
      group.finished.signalAll();
    }
    return taskNanos;
  }

  @GuardedBy("lock")
  private Account activateAccount(String name, boolean guaranteed) {
    Account account = activeAccounts.get(name);
    if (account == null) {
      if (guaranteed && System.nanoTime() - lastCreditNanos > MAX_CREDIT_NANOS) {
        creditNanos = Math.min(0, creditNanos);
      }
      Account idle = idleAccounts.remove(name);
      account = new Account(guaranteed, Math.max(virtualTime, idle == null ? 0 : idle.usedTime));
      activeAccounts.put(name, account);
    }
    return account;
  }

  @GuardedBy("lock")
  private void deactivateAccount(String name, Account account) {
    activeAccounts.remove(name);
    if (activeAccounts.isEmpty()) {
      idleAccounts.clear();
    } else {
      idleAccounts.put(name, account);
      long currentTime = virtualTime;
      idleAccounts.values().removeIf(idle -> idle.usedTime <= currentTime);
    }
  }

  private static final class Account {
    final Deque<Group> readyGroups = new ArrayDeque<>();

    /** Of the running tasks, except those on overflow threads. */
    final Deque<Long> taskStartNanos = new ArrayDeque<>();

    final boolean guaranteed;
    long usedTime;
    int pendingCount;

    Account(boolean guaranteed, long usedTime) {
      this.guaranteed = guaranteed;
      this.usedTime = usedTime;
    }

    int countOverruns(long nowNanos) {
      int count = 0;
      for (long startNanos : taskStartNanos) {
        count += nowNanos - startNanos > TIME_SLICE_NANOS ? 1 : 0;
      }
      return count;
    }
  }

  private final class Group implements Compute.TaskGroup {
    final String accountName;
    final int weight;
    final boolean guaranteed;
    final LongAdder viewNanos;
    final Deque<Runnable> queuedTasks = new ArrayDeque<>();
    final Condition finished = lock.newCondition();
    int pendingCount;
    volatile @Nullable Throwable failure;

    Group(String accountName, int weight, boolean guaranteed, LongAdder viewNanos) {
      this.viewNanos = viewNanos;
      this.guaranteed = guaranteed;
      this.accountName = accountName;
      this.weight = weight;
    }

    @Override
    public void submit(Runnable task) {
      enqueueTask(task, false);
    }

    @Override
    public void fork(Runnable task) {
      enqueueTask(task, true);
    }

    @Override
    public boolean hasFailed() {
      return failure != null;
    }

    private void enqueueTask(Runnable task, boolean first) {
      lock.lock();
      try {
        Account account = activateAccount(accountName, guaranteed);
        if (queuedTasks.isEmpty()) {
          account.readyGroups.addLast(this);
        }
        if (first) {
          queuedTasks.addFirst(task);
        } else {
          queuedTasks.addLast(task);
        }
        pendingCount++;
        account.pendingCount++;
        if (idleThreadCount > 0 && !closed) {
          idleThreadCount--;
          taskAvailable.signal();
        } else if (startedThreadCount < threadCount) {
          Thread.ofPlatform()
              .daemon()
              .name("compute-" + startedThreadCount++)
              .start(ComputePool.this::runTasks);
        } else if (activeAccounts.size() > 1) {
          signalOverflowThread();
        }
      } finally {
        lock.unlock();
      }
    }

    @Override
    public void await() {
      boolean interrupted = false;
      lock.lock();
      try {
        // Running tasks use the caller's buffers, so an interrupted caller still waits for them.
        while (pendingCount > 0) {
          try {
            finished.await();
          } catch (InterruptedException e) {
            interrupted = true;
            failure = e;
          }
        }
        if (failure != null) {
          throw KeymineException.from(failure);
        }
      } finally {
        lock.unlock();
        if (interrupted) {
          Thread.currentThread().interrupt();
        }
      }
    }
  }
}
