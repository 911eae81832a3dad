# X28: the coordinator that `force-rejoin` excluded refused the command

**Found by** an independent tester of the fixes to coordinators and uploads.

**Symptom.** `coordinator-0` missed an upgrade. The others advised `force-rejoin --without coordinator-0`, which failed with the advice to start or replace those two, whose disks were intact.

**Cause.** Since the fix of L2, a coordinator of another version counts as down, but still serves HTTP. The command went to the first address, and took its refusal as final.

**Fix.** The command reads the id in each coordinator's `/health`, and sends nothing to an excluded one. This has to be in the client, because the refusing coordinator runs the old release. For other HTTP clients,
a coordinator that is asked to exclude itself now says so.

**Tests.** `ScriptedCoordinatorTest.sendsAForcedRejoinToNoExcludedCoordinator` failed before.

**Cost.** The command takes 3 s longer for each coordinator that is paused or cut off.
