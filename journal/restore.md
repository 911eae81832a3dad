# What a restore may trust, and what a backup must hold

## Revocations (K39)

A history with a revocation after the backup and one without give a restore the same input. Release 0.4.0 chose to revive everything and print a warning. Now the restore
revives nothing, and an admin confirms.

| Could have changed after the backup | Until confirmed | How the admin corrects it |
|---|---|---|
| A user, its token or its permissions | The token is refused, with the reason | `user revoke`, `rotate`, `set-permissions`, which leave the user disabled |
| A named reader | Inert, since that user cannot sign in | `snapshot revoke`, or `confirm --without-snapshots` |
| The reader `*` | Stored as `*#unconfirmed`, which matches nobody. Disabling users is not enough, since one who is added after the restore would read it | The same |

Confirming each snapshot separately was rejected: the unit that an admin can judge is a person, and a nightly series has hundreds of snapshots. `user review` lists by person instead.
It includes deleted snapshots with results, because an upload may expire a second after the restore, and `snapshot revoke` cannot reach its readers then.

The refusal was first a 401. The Java client cannot read the body of a 401 in streaming mode, and would have said "wrong or revoked", so it is a 403.

## Uploads (K22)

An upload may be a user's only copy, and the backup named it without holding it. The leader now verifies one copy of each upload before it writes a byte, so that a missing one is an
error with names and not a cut download. It then streams chunks of 1 MiB, and checks the checksum again. Each file is thus read twice. An upload that is deleted meanwhile keeps its
files until the backup ends. One lost upload would block every backup of users and results, hence `--without-uploads`.

| Where a restore puts the file | Verdict |
|---|---|
| Straight on workers | They would have to run before the restore, against a cluster without snapshots, and so drop their caches. A restore would fail while workers are still being rebuilt |
| **In the coordinators' replicated files, from which the repair makes the first copy** | The procedure stays, and results already travel this way. It costs the coordinators' disks the size of the uploads until the workers have them |

The restored snapshot has no location. With its old ones, a job could start on an emptied worker before the repair's first round.

One run on processes, with three coordinators of 128 MiB heap and three workers sharing four cores, and one upload of 605 MB of random Base64: the backup took 40 s and had 468 MB, and the restore
onto empty disks took 18 s. A job that was submitted as the workers started was held, and complete after 10 s. All three copies then equalled the file, and the coordinators' directories were back to 320 KB.

## A second restore (X69), and a concurrent snapshot (X54)

"Restored before; nothing changes" is needed after a lost response, but was also the answer once half the content had been deleted. The state now records whether anything was deleted since
the restore began, and answers with a conflict if so. The objection to this had been that a replayed log and a loaded snapshot would disagree. The flag is set only by a
`BeginRestore` of this release, and an older restore counts as changed.

The same flag lets the state machine refuse `AddSnapshot` and `AddUser` during a restore, where only the leader had checked. Older logs restore with `AddSnapshot`, so new ones use `RestoreSnapshot`.

## A copy that no manifest lists (X86)

A deletion went to the listed workers, and the repair unlists a damaged copy. It now goes to every registered worker, as the deletion of the cache already did.

**Tests.** `UserIdentityTest`, `UploadBackupTest`, `BackupTest`, `ClusterStateTest`, and `OperatorCommandsTest` on separate processes.
