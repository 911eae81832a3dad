# H51: a deadlock of virtual threads on a class

**Found by** a test run: `CheckpointRecoveryTest` hung once, at its start, on a machine with a load of 60.

**Cause.** The thread dump had this cycle:

1. A compute thread was loading a class, and waited for the monitor of the JDK's `Cleaner`, to register the class file's stream. No thread held that monitor.
2. 32 virtual threads waited for that class. Each kept its carrier, since class resolution has native frames.
3. So no other virtual thread could run. We infer that one of them was the monitor's next owner.

It needs as many virtual threads in one unloaded class as there are carriers. A node takes nearly all its classes from the AOT cache, which opens no stream, and has never been seen to hang so.

**First attempt.** `SeedRunner` loaded the engine's classes before the first seed. That left the product as it was, missed the suite that had hung, and did nothing under `bin/test`, whose class path has jars.

**Fix.** Every command starts `CarrierWatchdog`, a platform thread that runs an empty virtual thread every 2 s. While such a probe gets no carrier within 2 s, it doubles the scheduler's parallelism, and then restores it.
The property tests start the same thread, and load no class in advance.

The first version only raised the parallelism, and its test failed in 1 of 28 runs with 16,384 allowed carriers and no new one. `ForkJoinPool` starts a thread only for a queue that was nearly empty or has become full,
and the probes' queue is shared with other threads. The watchdog now queues empty threads until the pool grows, and the test first puts threads in every queue.

**Rejected.** More carriers from the start would only make the deadlock rarer. Loading all classes would have to include those of the libraries, and would delay every start.

**Test.** `ClassLoadingDeadlockTest` builds the cycle in a JVM with two carriers, with a class initializer and a monitor of its own in the place of the `Cleaner`'s. Without the watchdog, the class was still not loaded after a minute.
The original hang has not recurred.

**Cost.** One sleeping thread. A deadlock now stalls the process for 4 s or more. A process whose carriers are all busy for 2 s also gets more of them, until the probe has run.
