# Module boundaries

Raft and the sockets depended on the profiling engine, and 32 files of the CLI imported the server. `coordinator` had 41 classes and
`report` 43, each in one package. Nothing checked the direction of a dependency. The changes below keep behaviour and stored formats.

| Dependency | Options | Choice |
|---|---|---|
| The codec looked for the engine's `JobTag` in each request | Move `JobTag` into the transport; or an interface | `FlowTag`, with the two methods that sockets need. Users, priorities and epochs stay in the engine. |
| `JobOptions`, `JobProgress` and `SnapshotDefinition` are both API records and engine inputs | One module for records, JSON and the HTTP client; copies with converters; or a module of records alone | `keymine-api`. With one module, the engine would depend on the HTTP client and on `report`. Copies would repeat records that are a stored format. |
| Ratis types appeared in the store, the files and the directory layout | Confine only the reflective uses; or every use | Every use, because an import rule can check that. The price is two of Ratis's directory names, `current` and `sm`, repeated in `StateDirectory`. The stored-format fixture has both. |
| `NodeStatus` contains Raft's `RejoinWait` | Copy the record into the API; or keep it in the server | The server keeps it. No client decodes it into a record. |
| The tests of three modules share `Conditions` | A test jar; or a module | `keymine-test-support`, which also holds the only way to skip a test. |

The split has a cost: about 380 classes and members that were package-private became public, including those that only a test in
another package uses. Java's module system would hide them from other modules, and was not tried.

The first version kept the `@GuardedBy` annotation out of the distribution. That broke `bin/benchmark-workers`, which is compiled from
source against the distribution's jars, and which no test starts.
