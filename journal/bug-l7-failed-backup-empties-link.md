# L7: a failed backup through a symbolic link emptied the previous one

**Found by** an independent tester of the operator's tools.

**Symptom.** `keymine.zip` was a link to a file on a backup volume, and `backup create keymine.zip` ran while the cluster was down. The command
exited with 1, and the previous backup had 0 bytes. A backup that was created through a link also had mode 0644.

**Cause.** `OutputFile` replaced a regular file atomically, but took every link for a stream, such as `/dev/stdout`. It opened the link with
truncation before the request was sent. Results, listings, statistics and JUnit reports went through the same code.

**Fix.** `OutputFile` follows the links and replaces their target. Only a pipe, a device or a link under `/proc` is still written in place, and
without truncation, so that `--output /dev/stdout >> FILE` keeps what `FILE` had. A replaced file keeps its mode, as far as the umask allows: otherwise
a private file behind a link would have become readable.

The search for the same mistake found three more ways in which a backup destroyed its predecessor:

| Way | Now |
|---|---|
| The archive was verified after the rename, so a response that was cut without an error replaced a good file | It is verified before the rename |
| The directory was not synced, so a power cut could undo a confirmed backup | It is synced |
| A scheduled backup that reached coordinators between their empty start and the restore replaced the very file that was about to be restored | The backup of an empty cluster replaces only an empty backup |

`user add --output` never opens an existing file, and the Python client renames a whole download over the path itself, so neither has the fault.

**Rejected.** `Path.toRealPath` fails for a link whose target does not exist yet, and resolves `/dev/stdout` to the file of the shell's redirection,
which a rename would detach from the shell.

**Tests.** `BackupFileTest`; its six cases failed before the fix.

**Cost.** The directory of a link's target must be writable.
