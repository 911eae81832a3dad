# L2: a coordinator of another release skipped commands

Found by an independent tester of the operator's tools.

## How it showed

One coordinator of three stayed on 0.2.0 during an upgrade. It joined, acknowledged entries, logged "Unrecognized field" for those of 0.3.0, and went on. Its
next Raft snapshot made the gap permanent. Once it was upgraded and elected, a `complete` job did not exist.

## Cause

Only the versions of workers were compared, and the Raft requests of both releases had equal definitions. The state machine caught every exception of a
command, on the assumption that all members fail alike.

## Fix

Polls, Raft calls and file requests carry the sender's version, and the receiver refuses another. Releases up to 0.3.0 refuse them because their definition
has changed. The refusal appears in `wait_reason`. Those releases also refuse a directory that this one has opened.

A command that cannot be decoded now stops its member before the applied index moves, so no snapshot omits it. That opened two new risks:

- A command that no member can decode would stop all of them, at every start. The leader therefore decodes each command before it appends it.
- An earlier release may have committed an entry beyond the limits of the JSON parser, which it then refused on every member. Stopping there would
  keep its log from replaying, so that one failure still counts as a refused command.

A gap that already exists in a snapshot of 0.3.0 cannot be seen. That coordinator has to be replaced.

## Tests

`MixedVersionTest` and `UnreadableCommandTest` use the new version field and exception, so they were run against the fix with its three checks
removed, where six of their seven cases failed. The seventh is the parser's limit. The tester's script passed three times with 0.2.0.

## Cost

The leader decodes each command twice. Coordinators of different versions do not form a cluster, even if their formats are equal.
