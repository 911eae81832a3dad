# Users by id

**Problem.** Owners and readers were stored as names. `snapshot create --readers ana`, `user revoke ana`, `user add ana` gave the second `ana` the rows (S6). Revoking and adding was also
the only way to replace a token or change permissions, so the inheritance could not just be removed. Reading each use of a name showed five more things that followed it:
ownership, request ids, series, quotas and metrics, and the directory `users/NAME`.

## Options

These were compared on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Erase the name from all records at a revocation | Leaves the dead names that earlier releases stored, and rewrites every job of the user in one command |
| Never reuse a name | Earlier releases recorded no revoked names, and a returning employee would need another one |
| Opaque ids, and a migration that rewrites each record | Needs a table of revoked users for display, and the same rewrite for Raft snapshots, old log entries and backups. The digests of request ids contain the owner's name, and cannot be rewritten |
| **Ids of the form `NAME#RANDOM`; a stored user without an id has its name as the id** | No stored owner, reader or digest changes. A name cannot contain `#`, so no new user ever matches an old record of a revoked or misspelled name |

The migration is therefore one default in the constructor of `User`. An old log that revokes and adds `carl` replays to the same id, which is right: in those releases that replaced a token.
It also means that a name which had already passed to another person before the upgrade keeps its access. The two histories have the same log.

Names appear only at the edge: `UserTable` resolves readers on the way in, and describes owners and readers on the way out. A revoked owner whose name is taken is shown as `ana (revoked)`,
so that `prune`, the page and metric labels, which compare names, cannot confuse the two.

## The directory

`users/NAME` is a grant by name that no id can carry. A user whose name was used before does not get it; `--paths users/NAME` gives it back. Revoked names are recorded from now on.
For earlier ones the evidence is any stored mention: as an owner or a reader, also of a deleted snapshot, or in the audit log. A misspelled reader counts too, since it looks like a revoked one; that costs
its later user a `--paths`, where the opposite error is a leak. A user who was revoked before the upgrade and left no mention is indistinguishable from one who never existed, and whose
directory an operator has prepared. The leader decides and puts the answer in the command, because a member that replays an old log knows more revoked names than one that loads its snapshot.

## Rotation

Only admins rotate. With self-service, whoever has stolen a token could lock its owner out, and a repetition after a lost response would be refused. Sessions and download links
hold the token and present it on each request, so they end with it without further code.

**Tests.** `UserIdentityTest`; `FourthFormatTest` for the state and the backup of 0.4.0.
