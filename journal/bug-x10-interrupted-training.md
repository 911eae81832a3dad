# X10: Ctrl-C during the first run left three nodes running

**Found by** an independent tester of the operator's tools.

**Symptom.** After Ctrl-C during the training of the startup caches, a coordinator and two workers kept running. Their directory was gone, so `cluster stop` could not find them.

**Cause.** The training cluster was started and stopped by a background subshell, which ignores SIGINT. The main shell exited at once, and deleted the directory with the pid files. A closed terminal had the same effect.

**Fix.** The subshell runs in the foreground, and the main shell traps INT, TERM and HUP. Bash delays a trap until the foreground command ends, so the nodes stop first. The trap raises the signal again, because the launcher
would otherwise take the exit for a failed training and run the user's command.

**The first fix was incomplete.** The next tester closed a real terminal, which sends SIGHUP twice; the second ended `cluster stop`. The cleanup now ignores further signals.

**Rejected.** Waiting for the background jobs in the exit trap would ignore Ctrl-C until the training is complete.

**Test.** `InstallationTest.stopsTheTrainingClusterAtASignal` failed for both INT and HUP before the fix, and with repeated signals before the second one. The tester's script passed three times after it.

**Cost.** The command exits only once its nodes have stopped. SIGKILL still leaves them running.
