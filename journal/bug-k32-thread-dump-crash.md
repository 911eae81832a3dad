# K32: a thread dump can crash the JVM (open, in the JDK)

**Found by** the first version of the thread-leak check; see [engine-limits.md](engine-limits.md).

**Symptom.** It repeats without any Keymine code, on Temurin 25.0.3+9, in a program whose four virtual threads keep starting and joining 50 others:

| Dump | Outcome |
|---|---|
| `HotSpotDiagnosticMXBean.dumpThreads` in a loop | `SIGSEGV` after about 1 s, in `GetThreadSnapshotClosure::do_thread` on a virtual thread that was ending |
| `jcmd PID Thread.dump_to_file` | `SIGSEGV` by the second dump |
| `jcmd PID Thread.print` | No crash in 60 dumps |

**Cause.** The JDK takes a snapshot of a virtual thread while that mounts or unmounts. [A proposed change to OpenJDK](https://github.com/openjdk/jdk/pull/26612), for JDK-8364343, describes this race.

**Effect.** No node takes such a dump. An operator could, so the operations page now names the safe command. The history test uses `Thread.dump_to_file` only on a cluster that has already
failed to recover, where the waiting virtual threads are the evidence.

**No test.** The crash is a race in another program, and depends on the JDK's build. An expected failure would fail whenever the race is missed.
