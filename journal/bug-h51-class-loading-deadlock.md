# H51: a deadlock of virtual threads on a class

## Seen

`CheckpointRecoveryTest` hung once, at its start, on a machine with a load of 60. The thread dump had this cycle:

1. A compute thread was loading a class, and waited for the monitor of the JDK's `Cleaner`, to register the class file's stream. No thread held that monitor.
2. 32 virtual threads waited for that class. Each kept its carrier, since class resolution has native frames.
3. So no other virtual thread could run. We infer that one of them was the monitor's next owner.

It needs as many virtual threads in one unloaded class as there are carriers. The seeds of a property test start that many jobs in a cold JVM.

## Decision

`SeedRunner` loads the engine's classes before the first seed. More carriers would only make it rarer, and would void the tests that occupy all of them.
A node takes nearly all its classes from the AOT cache, which opens no stream, and has never been seen to hang so. It stays a known issue for a node without that cache. The hang was not reproduced, so neither was the fix.
