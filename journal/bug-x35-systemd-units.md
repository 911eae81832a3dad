# X35: the systemd units disagreed with the manual

Noticed by an independent tester of the operator's tools, by reading.

## How it showed

| Units | Manual | Effect |
|---|---|---|
| Ran `/opt/keymine/bin/keymine` | An upgrade unpacks elsewhere, and moves `/usr/local/bin/keymine` | The nodes stayed on the old version. If only some did, that led to [L2](bug-l2-coordinator-of-another-release.md) |
| The worker's id was the host name | Certificates are issued for `worker-N` | The certificate did not match the id |
| Both read `/etc/keymine/credentials` | Each node has its own certificate | They could not share a machine |
| systemd created the state directory with mode 0755 | 0700 | |

## Fix

The units run the link, take both ids from `environment`, read `/etc/keymine/nodes/ID`, and set `StateDirectoryMode`. The manual installs into a directory for each version.

## Tests

`SystemdUnitTest` takes the link and the credentials directory from the manual, and runs both `ExecStart` lines on loopback. It failed before, on the launcher's path. The lines were also run once with their own
`--bind` and ports in a network namespace, through a snapshot and a job, and both nodes ended with status 143. `systemd-analyze verify` reports only the launcher that is not installed. They were not run under systemd, so
its sandbox options are untested.

## Cost

Whoever copies the new units must move the credentials, and set `KEYMINE_WORKER_ID`.
