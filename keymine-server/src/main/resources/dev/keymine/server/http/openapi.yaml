openapi: 3.1.0
info:
  title: Keymine API
  version: "1"
  description: |
    Served by every coordinator. Only the leader executes requests under /api/v1; another
    coordinator answers 421 with `error.leader_url`, and has not executed the request.
    A request body is a JSON object of at most 4 MiB, in which a null field equals an absent one.
    Unknown fields and parameters are refused.
    The attempts of a request that have the same random Idempotency-Key header make its change at most once.
    A snapshot, its jobs and their results are limited to its owner, its readers and admins.
security:
  - token: []
paths:
  /health:
    get:
      operationId: getHealth
      summary: Whether the process is running
      security: []
      responses:
        "200": {$ref: "#/components/responses/NodeStatus"}
  /ready:
    get:
      operationId: getReadiness
      summary: Whether this coordinator has caught up and knows a leader
      security: []
      responses:
        "200": {$ref: "#/components/responses/NodeStatus"}
        "503": {$ref: "#/components/responses/NodeStatus"}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: This description
      security: []
      responses:
        "200": {description: The description, content: {application/yaml: {schema: {type: string}}}}
  /metrics:
    get:
      operationId: getMetrics
      summary: The Prometheus metrics of this coordinator, leader or not
      responses:
        "200": {description: Text exposition format, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/snapshots:
    get:
      operationId: listSnapshots
      summary: List the snapshots in name order, without their shards
      responses:
        "200":
          description: The snapshots
          content:
            application/json:
              schema:
                type: object
                required: [snapshots]
                properties:
                  snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createSnapshot
      summary: Scan the shards and store the manifest; answers when that is done
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/uploads:
    post:
      operationId: uploadFile
      summary: Store one file as a snapshot that expires; answers when it is scanned
      description: |
        A repeated request_id returns the stored snapshot if the content is the same, and replaces its lost copies. Send the request
        with dry_run and no file first: many clients read a refusal only after they have sent the whole file.
      parameters:
        - {name: snapshot, in: query, required: true, schema: {type: string}}
        - {name: file_name, in: query, required: true, schema: {type: string, maxLength: 255}}
        - {name: size_bytes, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: expires_millis, in: query, description: "Default: 7 days; at most 365", schema: {type: integer, format: int64, minimum: 1}}
        - name: options
          in: query
          description: A JSON object with readers and the input options of SnapshotRequest
          schema: {type: string}
        - name: options_bytes
          in: query
          description: In place of options, the size of that JSON object, which then precedes the file in the body, also in a dry run
          schema: {type: integer, format: int64, minimum: 1, maximum: 4194304}
        - {name: request_id, in: query, schema: {type: string, maxLength: 200}}
        - {name: dry_run, in: query, description: "Only check the name, the quota and that enough workers are up", schema: {type: boolean}}
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Snapshot"}
        "204": {description: The dry run found no cause for a refusal}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/snapshots/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getSnapshot
      summary: Get a snapshot with its shards
      responses:
        "200": {$ref: "#/components/responses/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSnapshot
      summary: Delete a snapshot (owner or admin); 409 while a job uses it
      parameters:
        - name: id
          in: query
          description: Answer 404 unless the snapshot has this id, which makes a retry safe
          schema: {type: string}
        - {name: unused, in: query, description: "Answer 409 if any stored job has used the snapshot, finished or not", schema: {type: boolean}}
      responses:
        "204": {description: Deleted}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/snapshots/{name}/readers:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: changeReaders
      summary: Add and then remove readers (owner or admin); * is every user
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                add: {$ref: "#/components/schemas/Names"}
                remove: {$ref: "#/components/schemas/Names"}
      responses:
        "200": {$ref: "#/components/responses/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/snapshots/{name}/explain:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: explainItem
      summary: Check one key (no rhs) or dependency on all rows
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [lhs]
              properties:
                lhs: {$ref: "#/components/schemas/Names"}
                rhs: {type: [string, "null"]}
                nulls: {enum: [equal, distinct], default: equal}
                snapshot_id: {$ref: "#/components/schemas/ExpectedSnapshotId"}
      responses:
        "200":
          description: The outcome
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/series:
    get:
      operationId: listSeries
      summary: List the caller's series of row_count_change, or all for an admin, in name order
      responses:
        "200":
          description: The series
          content:
            application/json:
              schema:
                type: object
                required: [series]
                properties:
                  series: {type: array, items: {$ref: "#/components/schemas/Series"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/series/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    put:
      operationId: setBaseline
      summary: Create a series, or replace its baseline and discard its candidates
      parameters: [{$ref: "#/components/parameters/SeriesOwner"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Either snapshot, of which the owner must be a reader, or row_count
              additionalProperties: false
              properties:
                snapshot: {type: [string, "null"]}
                snapshot_id: {$ref: "#/components/schemas/ExpectedSnapshotId"}
                row_count: {type: [integer, "null"], format: int64, minimum: 0}
      responses:
        "200":
          description: The series
          content: {application/json: {schema: {$ref: "#/components/schemas/Series"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSeries
      summary: Delete a series; its snapshots and checks stay
      parameters: [{$ref: "#/components/parameters/SeriesOwner"}]
      responses:
        "204": {description: Deleted}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs:
    get:
      operationId: listJobs
      summary: List jobs, newest first
      parameters:
        - {name: owner, in: query, schema: {type: string}}
        - {name: snapshot, in: query, schema: {type: string}}
        - {name: substring, in: query, description: "Whether owner and snapshot match any part of a name, in any case", schema: {type: boolean, default: false}}
        - {name: state, in: query, description: Repeatable; any of them, schema: {type: array, items: {$ref: "#/components/schemas/JobState"}}}
        - {name: since, in: query, description: Submitted at or after this time, schema: {type: string, format: date-time}}
        - {name: until, in: query, description: Submitted before this time, schema: {type: string, format: date-time}}
        - {name: page_token, in: query, description: The next_page_token of the previous page, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 1, maximum: 100000, default: 100}}
      responses:
        "200":
          description: The jobs
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
                  next_page_token: {type: [string, "null"], description: Null on the last page}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: submitJob
      summary: Queue a job
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [snapshot]
              properties:
                snapshot: {type: string}
                snapshot_id: {$ref: "#/components/schemas/ExpectedSnapshotId"}
                options: {$ref: "#/components/schemas/JobOptions"}
                request_id: {$ref: "#/components/schemas/RequestId"}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: getJob
      summary: Get the status and progress of a job
      parameters:
        - name: wait_millis
          in: query
          description: Answer as soon as the state is final, or after this time
          schema: {type: integer, format: int64, minimum: 0, maximum: 60000, default: 0}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteJob
      summary: Delete a final job with its result (owner or admin)
      responses:
        "204": {description: Deleted}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/Id"}]
    post:
      operationId: cancelJob
      summary: Cancel a job (owner or admin); a final job is returned unchanged
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}/result:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: downloadResult
      summary: Stream the result of a complete or partial job; 409 in any other state
      parameters:
        - {$ref: "#/components/parameters/Interim"}
        - name: format
          in: query
          description: Only canonical, jsonl and csv take a filter
          schema:
            enum: [summary, canonical, jsonl, csv, contract, sql, dbt, decomposition, columns, pg-statistics, snowflake, databricks]
            default: summary
        - {name: extract, in: query, description: "For a decomposition, the key of each table to extract, as a line of CSV", schema: {$ref: "#/components/schemas/Names"}}
        - {name: keep, in: query, description: "For a decomposition, columns that stay in the main table", schema: {$ref: "#/components/schemas/Names"}}
        - {name: table, in: query, description: "The table that exports name; default: the snapshot", schema: {type: string}}
        - {$ref: "#/components/parameters/Top"}
        - {$ref: "#/components/parameters/Kind"}
        - {$ref: "#/components/parameters/MinLevel"}
        - {$ref: "#/components/parameters/MaxLevel"}
        - {$ref: "#/components/parameters/Column"}
        - {$ref: "#/components/parameters/Lhs"}
        - {$ref: "#/components/parameters/Rhs"}
      responses:
        "200":
          description: Chunked. After a failure the connection is closed without the final chunk.
          headers:
            Keymine-Job-State: {schema: {enum: [complete, partial]}}
            Keymine-Checked-Level: {description: "The highest fully checked level of this body, or -1", schema: {type: integer, format: int64}}
          content:
            text/plain: {schema: {type: string}}
            text/csv: {schema: {type: string}}
            application/x-ndjson: {schema: {type: string}}
            application/sql: {schema: {type: string}}
            application/yaml: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}/report:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: getReport
      summary: Get the report of a job of kind check, approximate, join or foreign_keys; 409 for any other
      parameters:
        - name: format
          in: query
          description: junit is only for a check; csv, jsonl, contract, sql and dbt are for approximate and foreign_keys; mermaid is only for foreign_keys, and the later ones only for approximate
          schema: {enum: [json, summary, junit, csv, jsonl, contract, sql, dbt, mermaid, decomposition, columns, pg-statistics, snowflake, databricks], default: json}
        - {name: extract, in: query, description: "For a decomposition, the key of each table to extract, as a line of CSV", schema: {$ref: "#/components/schemas/Names"}}
        - {name: keep, in: query, description: "For a decomposition, columns that stay in the main table", schema: {$ref: "#/components/schemas/Names"}}
        - {name: table, in: query, description: "The table that exports name; default: the snapshot", schema: {type: string}}
        - {$ref: "#/components/parameters/Top"}
      responses:
        "200":
          description: Chunked, as the result is
          headers:
            Keymine-Job-State: {schema: {enum: [complete, partial]}}
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/CheckReport"}
                  - {$ref: "#/components/schemas/ApproximateReport"}
                  - {$ref: "#/components/schemas/JoinReport"}
                  - {$ref: "#/components/schemas/ForeignKeyReport"}
            application/sql: {schema: {type: string}}
            text/plain: {schema: {type: string}}
            text/csv: {schema: {type: string}}
            application/xml: {schema: {type: string}}
            application/x-ndjson: {schema: {type: string}}
            application/yaml: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}/violations:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: downloadViolations
      summary: Stream the rows that a job of kind violations has listed; 409 for any other
      parameters:
        - {name: format, in: query, description: "sql is DELETE statements for the duplicates of a database table", schema: {enum: [csv, json, parquet, sql], default: csv}}
        - {name: keep, in: query, description: Only the rows with this value of keep, schema: {type: boolean}}
        - {name: limit, in: query, description: "Default: every row as CSV or Parquet; 100, and at most 1000, as JSON", schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: The rows, by group
          content:
            text/csv: {schema: {type: string}}
            application/json: {schema: {$ref: "#/components/schemas/Violations"}}
            application/vnd.apache.parquet: {schema: {type: string, format: binary}}
            application/sql: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}/file:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: downloadResultFile
      summary: Download the whole result in the binary form that `keymine result` reads
      parameters:
        - {$ref: "#/components/parameters/Interim"}
        - name: verify_only
          in: query
          description: Only verify the final result against its checksum; a lost one gives `state_lost`
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Chunked, as the result is
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "204": {description: "With `verify_only`: the result is intact"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}/items:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: listItems
      summary: Get a page of the items, by level and with keys first within a level
      parameters:
        - {$ref: "#/components/parameters/Interim"}
        - {name: offset, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 0, maximum: 10000, default: 100}}
        - {$ref: "#/components/parameters/Kind"}
        - {$ref: "#/components/parameters/MinLevel"}
        - {$ref: "#/components/parameters/MaxLevel"}
        - {$ref: "#/components/parameters/Column"}
        - {$ref: "#/components/parameters/Lhs"}
        - {$ref: "#/components/parameters/Rhs"}
      responses:
        "200":
          description: The page
          content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}/summary:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: getSummary
      summary: Get the top-ranked keys and dependencies
      parameters:
        - {$ref: "#/components/parameters/Interim"}
        - {$ref: "#/components/parameters/Top"}
      responses:
        "200":
          description: The summary
          content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/jobs/{id}/diff:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: compareResults
      summary: Compare an earlier job's result with this job's
      parameters:
        - {name: before, in: query, required: true, description: The id of the earlier job, schema: {type: string}}
        - {name: limit, in: query, description: Items per category, schema: {type: integer, format: int64, minimum: 0, maximum: 10000, default: 20}}
        - {name: all, in: query, description: Also report changes of accidental items, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The difference
          content: {application/json: {schema: {$ref: "#/components/schemas/Diff"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/session:
    post:
      operationId: openSession
      summary: Create a credential for a browser to store, which replaces the token until it is idle for 8 hours, is 24 hours old, or the leader changes
      responses:
        "200":
          description: The credential
          content: {application/json: {schema: {type: object, required: [session], properties: {session: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: closeSession
      summary: End the session whose credential the request carries
      responses:
        "204": {description: Ended}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/download-links:
    post:
      operationId: createDownloadLink
      summary: Create a URL that replaces the token for one GET within 30 s, for a browser's download manager
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [target]
              properties:
                target: {type: string, description: The encoded path and query under /api/v1/}
      responses:
        "200":
          description: The path and query of the link, on this coordinator
          content: {application/json: {schema: {type: object, required: [url], properties: {url: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/workers:
    get:
      operationId: listWorkers
      summary: List the registered workers
      responses:
        "200":
          description: The workers
          content:
            application/json:
              schema:
                type: object
                required: [workers]
                properties:
                  workers: {type: array, items: {$ref: "#/components/schemas/Worker"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/workers/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    delete:
      operationId: removeWorker
      summary: Unregister a stopped worker (admin); 409 while it is alive
      responses:
        "204": {description: Removed}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/workers/{id}/drain:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: drainWorker
      summary: Stop assigning drivers to a worker (admin)
      responses:
        "204": {description: Draining}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: undrainWorker
      summary: Resume assigning drivers to a worker (admin)
      responses:
        "204": {description: Not draining}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/time:
    get:
      operationId: getClusterTime
      summary: Get a time that a majority of the nodes' clocks has passed
      parameters:
        - name: age_millis
          in: query
          description: Moves the time back, so that a job or snapshot with an earlier timestamp is certainly this old
          schema: {type: integer, format: int64, minimum: 0, default: 0}
      responses:
        "200":
          description: The time
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [time]
                properties:
                  time: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/size:
    get:
      operationId: getClusterSize
      summary: The declared number of workers, or null
      responses:
        "200":
          description: The size
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterSize"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setClusterSize
      summary: Declare how many workers a snapshot without a number in expect_shards requires (admin)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ClusterSize"}}}
      responses:
        "204": {description: Declared}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/coordinators:
    get:
      operationId: listCoordinators
      summary: List the coordinators
      responses:
        "200":
          description: The coordinators
          content:
            application/json:
              schema:
                type: object
                required: [coordinators]
                properties:
                  coordinators: {type: array, items: {$ref: "#/components/schemas/Coordinator"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/coordinators/force-rejoin:
    post:
      operationId: forceRejoin
      summary: End the wait of rejoining or rolled-back coordinators (built-in admin); needs no leader, and can lose acknowledged changes
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [accept_data_loss]
              properties:
                without: {type: array, items: {type: string}, description: Exactly the coordinators that do not answer}
                accept_data_loss: {const: true}
      responses:
        "200":
          description: The coordinators that were waiting
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rejoining]
                properties:
                  rejoining: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/audit:
    get:
      operationId: listRowAccesses
      summary: List who was sent row values, newest first (admin)
      parameters:
        - {name: user, in: query, schema: {type: string}}
        - {name: snapshot, in: query, schema: {type: string}}
        - {name: since, in: query, schema: {type: string, format: date-time}}
      responses:
        "200":
          description: The matches among the last 100,000 entries
          content:
            application/json:
              schema:
                type: object
                required: [audit]
                properties:
                  audit:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      properties:
                        time: {type: string, format: date-time}
                        user: {type: string}
                        snapshot: {type: string}
                        snapshot_id: {type: string}
                        operation: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/backup:
    get:
      operationId: downloadBackup
      summary: Download the users, snapshots, uploaded files, final jobs and results (admin); 409 if an uploaded file is unavailable
      parameters:
        - {name: without_uploads, in: query, description: Omit the uploaded files, schema: {type: boolean}}
      responses:
        "200":
          description: Chunked. The entry manifest.json says what it holds.
          content: {application/zip: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/restore:
    get:
      operationId: checkRestore
      summary: Check that a backup can be restored (admin); 409 if the cluster has other content, or only a part of this backup
      parameters:
        - {name: backup_id, in: query, description: The id in the manifest, schema: {type: string}}
      responses:
        "200":
          description: Whether that backup is already restored
          content: {application/json: {schema: {type: object, required: [restored], properties: {restored: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restoreBackup
      summary: Restore a backup into an empty cluster, or continue an interrupted restore (admin)
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "204": {description: Restored}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/user:
    get:
      operationId: getCaller
      summary: Get the user who holds the token
      responses:
        "200":
          description: The caller
          content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/users:
    get:
      operationId: listUsers
      summary: List the users (admin)
      responses:
        "200":
          description: The users
          content:
            application/json:
              schema:
                type: object
                required: [users]
                properties:
                  users: {type: array, items: {$ref: "#/components/schemas/User"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addUser
      summary: Add a user (admin); the token is shown only in this response
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/users/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    delete:
      operationId: revokeUser
      summary: Remove a user (admin); its jobs and snapshots stay, and a later user of the name inherits nothing
      responses:
        "204": {description: Revoked}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/users/{name}/token:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: rotateToken
      summary: Replace a user's token, and end its sessions (admin); the user keeps everything else
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                token: {$ref: "#/components/schemas/User/properties/token"}
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/users/{name}/permissions:
    parameters: [{$ref: "#/components/parameters/Name"}]
    put:
      operationId: setPermissions
      summary: Replace a user's permissions (admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                admin: {$ref: "#/components/schemas/User/properties/admin"}
                high_priority: {$ref: "#/components/schemas/User/properties/high_priority"}
                monitor: {$ref: "#/components/schemas/User/properties/monitor"}
                paths: {$ref: "#/components/schemas/User/properties/paths"}
      responses:
        "204": {description: Replaced}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/users/{name}/confirm:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: confirmAccess
      summary: Enable the token and the grants of a restored user, or with the name * the grants to every user (admin)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                without_snapshots: {$ref: "#/components/schemas/Names", description: The snapshots that lose this reader instead}
      responses:
        "204": {description: Confirmed}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/unconfirmed:
    get:
      operationId: listUnconfirmed
      summary: List the access that a restore has disabled (admin)
      responses:
        "200":
          description: The unconfirmed users, and * if grants to every user are disabled
          content:
            application/json:
              schema:
                type: object
                required: [unconfirmed]
                properties:
                  unconfirmed:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, reader_of]
                      properties:
                        name: {type: string}
                        admin: {$ref: "#/components/schemas/User/properties/admin"}
                        high_priority: {$ref: "#/components/schemas/User/properties/high_priority"}
                        monitor: {$ref: "#/components/schemas/User/properties/monitor"}
                        paths: {$ref: "#/components/schemas/User/properties/paths"}
                        reader_of: {$ref: "#/components/schemas/Names", description: Includes deleted snapshots that have results}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Id: {name: id, in: path, required: true, schema: {type: string}}
    Name: {name: name, in: path, required: true, schema: {type: string}}
    SeriesOwner: {name: owner, in: query, description: "The user whose series it is (admins only). Default: the caller", schema: {type: string}}
    Top: {name: top, in: query, description: Top-ranked items; 0 is the format's default, schema: {type: integer, format: int64, minimum: 0, maximum: 1000}}
    Interim: {name: interim, in: query, description: "For a job that is neither complete nor partial, read its interim_levels instead of answering 409", schema: {type: boolean, default: false}}
    Kind: {name: kind, in: query, schema: {enum: [key, fd]}}
    MinLevel: {name: min_level, in: query, description: The smallest LHS size, schema: {type: integer, format: int64, minimum: 0}}
    MaxLevel: {name: max_level, in: query, description: The largest LHS size, schema: {type: integer, format: int64, minimum: 0}}
    Column: {name: column, in: query, description: Repeatable; each must occur on either side, schema: {$ref: "#/components/schemas/Names"}}
    Lhs: {name: lhs, in: query, description: Repeatable; each must occur in the LHS, schema: {$ref: "#/components/schemas/Names"}}
    Rhs: {name: rhs, in: query, schema: {type: string}}
  responses:
    Token:
      description: The new token
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [token]
            properties:
              token: {type: string}
    Error:
      description: A refusal or a failure. After 503 a change may or may not have been made.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    NodeStatus:
      description: The state of this coordinator
      content: {application/json: {schema: {$ref: "#/components/schemas/NodeStatus"}}}
    Snapshot:
      description: The snapshot
      content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
    Job:
      description: The job
      content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
  schemas:
    Names: {type: array, items: {type: string}}
    RequestId:
      type: [string, "null"]
      maxLength: 200
      description: A repeated id returns the same object, or 409 if the request differs
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error:
          type: object
          additionalProperties: false
          required: [code, message]
          properties:
            code:
              enum: [invalid_argument, invalid_input, limit_exceeded, not_found, conflict,
                     unauthenticated, permission_denied, not_leader, unavailable, shard_unavailable,
                     state_lost, stale_epoch, memory_exhausted, disk_full, cancelled, internal]
            message: {type: string}
            leader_url: {type: [string, "null"], description: With not_leader; null during an election}
    NodeStatus:
      type: object
      additionalProperties: false
      required: [id, leader, ready, leader_url, coordinator_urls, waiting_for, wait_reason]
      properties:
        id: {type: string}
        leader: {type: boolean}
        ready: {type: boolean}
        leader_url: {type: [string, "null"]}
        coordinator_urls: {type: array, items: {type: string}, description: The API addresses of all coordinators}
        waiting_for: {type: array, items: {type: string}, description: The coordinators that keep this one from rejoining}
        wait_reason: {type: [string, "null"]}
    ClusterSize:
      type: object
      additionalProperties: false
      required: [worker_count]
      properties:
        worker_count: {type: [integer, "null"], format: int64, minimum: 1}
    ExpectedSnapshotId:
      type: [string, "null"]
      description: Answer 404 if the snapshot of that name has another id, because it was re-created
    ShardLocation:
      type: object
      additionalProperties: false
      required: [worker, path]
      properties:
        worker: {type: string}
        path: {type: string, description: Relative to the worker's data root}
    DatabaseSource:
      type: [object, "null"]
      description: How a snapshot was read from a database
      additionalProperties: false
      required: [consistency, primary_key, shards]
      properties:
        consistency: {enum: [global, per_shard]}
        primary_key: {$ref: "#/components/schemas/Names"}
        shards:
          type: array
          description: Empty in a list of jobs
          items:
            type: object
            additionalProperties: false
            required: [shard, log_position]
            properties:
              shard: {type: string}
              log_position: {type: [string, "null"]}
    SnapshotRequest:
      type: object
      additionalProperties: false
      required: [name]
      description: Has either globs (path, paths) or shards
      properties:
        name: {type: string}
        path: {type: [string, "null"], description: A glob that every worker lists under its data root}
        paths: {$ref: "#/components/schemas/Names"}
        shards:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [locations]
            properties:
              id: {type: [string, "null"]}
              locations: {type: array, items: {$ref: "#/components/schemas/ShardLocation"}}
        expect_shards:
          description: The number of shards, or any. Plain files need it, unless shards or N-of-M names state them.
          oneOf: [{type: integer, format: int64, minimum: 1}, {enum: [any, null]}]
        equal_files: {enum: [refuse, replicas, distinct, null], description: "By default refuse, and distinct with shards."}
        source_table: {type: [string, "null"], description: "[SCHEMA.]TABLE, for the database URLs among the paths that have no ?table="}
        consistency: {enum: [global, per_shard, null], description: "By default global, which reads all database shards at one point in time"}
        delimiter: {type: [string, "null"]}
        header: {type: [boolean, "null"]}
        skip_lines: {type: [integer, "null"], format: int64, minimum: 0}
        null_value: {type: [string, "null"]}
        quote: {enum: [auto, double, none, null], default: auto}
        escape: {enum: [none, backslash, mysql, null], default: none}
        skip_footer: {type: [integer, "null"], format: int64, minimum: 0, default: 0}
        encoding: {type: [string, "null"], description: "A character set, such as windows-1252"}
        layout_rows:
          enum: [auto, skip, keep, null]
          default: auto
          description: Whether repeated headers, rows of dashes and empty rows are omitted
        partition_columns:
          type: [array, "null"]
          items: {type: string}
          description: The name=value directories that become columns; [] for none. By default, decided from the paths
        union_by_name:
          type: [boolean, "null"]
          default: false
          description: Whether a column is NULL in the files that lack it
        table_version:
          type: [string, integer, "null"]
          format: int64
          description: The Delta version or Iceberg snapshot id. By default, the current one
        where: {type: [string, "null"], description: A SQL condition on partition columns}
        s3_endpoint: {type: [string, "null"], description: "The server of s3:// paths; only for admins"}
        partition_time_zone: {type: [string, "null"], description: "The time zone of Delta timestamp partitions that record none"}
        column_types: {$ref: "#/components/schemas/ColumnTypes", description: "For `where`, and the default of the snapshot's jobs"}
        readers:
          $ref: "#/components/schemas/Names"
          description: Who may profile it and read its rows and results, beside the owner and admins; * is every user
        request_id: {$ref: "#/components/schemas/RequestId"}
    Snapshot:
      type: object
      additionalProperties: false
      required: [id, name, owner, readers, created_at, row_count, size_bytes, shard_count, columns, source, csv_dialect]
      properties:
        id: {type: string}
        name: {type: string}
        table_name: {type: string, description: "The name without its version, such as a date; empty if it has nothing else"}
        owner: {type: string}
        readers: {$ref: "#/components/schemas/Names"}
        created_at: {type: string, format: date-time}
        job_count:
          type: [integer, "null"]
          format: int64
          description: In a list, for the owner and admins. The stored jobs that read it, including those that the caller cannot see
        upload:
          type: [object, "null"]
          additionalProperties: false
          properties:
            file_name: {type: string}
            expires_at: {type: string, format: date-time}
        row_count: {type: integer, format: int64}
        size_bytes: {type: integer, format: int64}
        shard_count: {type: integer, format: int64}
        columns:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, type, unsupported_reason]
            properties:
              name: {type: string}
              type: {type: string}
              declared_type: {type: [string, "null"], description: "From `column_types`; `enum` for ordered categories whose order is unknown"}
              unsupported_reason: {type: [string, "null"]}
        source:
          type: object
          additionalProperties: false
          required: [kind, table_version, metadata_path, where, s3_endpoint]
          properties:
            kind: {enum: [files, delta, iceberg, postgresql, mysql]}
            table_version: {type: [string, "null"], description: A 64-bit integer}
            metadata_path: {type: [string, "null"], description: The file that defines the version}
            where: {type: [string, "null"]}
            s3_endpoint: {type: [string, "null"]}
        database: {$ref: "#/components/schemas/DatabaseSource"}
        csv_dialect:
          type: [object, "null"]
          additionalProperties: false
          properties:
            delimiter: {type: string}
            header: {type: boolean}
            skip_lines: {type: integer, format: int64}
            null_value: {type: string}
            quote: {enum: [auto, double, none]}
            escape: {enum: [none, backslash, mysql]}
            skip_footer: {type: integer, format: int64}
            encoding: {type: [string, "null"]}
            layout_rows: {enum: [auto, skip, keep]}
        shards:
          type: array
          description: Absent from lists
          items:
            type: object
            additionalProperties: false
            required: [id, locations, size_bytes, checksum, row_count]
            properties:
              id: {type: string}
              locations: {type: array, items: {$ref: "#/components/schemas/ShardLocation"}}
              size_bytes: {type: integer, format: int64}
              checksum: {type: string}
              row_count: {type: integer, format: int64}
    Load:
      type: object
      description: Both fields are null if the caller is no reader of the snapshot
      required: [snapshot, row_count]
      properties:
        snapshot: {type: [string, "null"], description: Null for a row count that a user has stated}
        row_count: {type: [integer, "null"], format: int64}
    Series:
      type: object
      required: [name, owner, baseline, candidates]
      properties:
        name: {type: string}
        owner: {type: string}
        baseline:
          description: Null if the upgrade found no clear one
          oneOf: [{$ref: "#/components/schemas/Load"}, {type: "null"}]
        candidates:
          type: array
          description: Later loads whose row count was within the limits, but whose check has not passed
          items: {$ref: "#/components/schemas/Load"}
    JobState: {enum: [queued, running, held, complete, partial, failed, cancelled]}
    JobOptions:
      type: object
      additionalProperties: false
      properties:
        max_lhs: {type: [integer, "null"], format: int64, minimum: 0}
        timeout_millis: {type: [integer, "null"], format: int64, minimum: 1, description: From submit}
        columns: {$ref: "#/components/schemas/Names"}
        exclude_columns: {$ref: "#/components/schemas/Names"}
        keys_only: {type: boolean, default: false}
        nulls:
          $ref: "#/components/schemas/NullMode"
          description: Without it NULLs are equal, but a listing fails if a violating group has a NULL in its lhs. A search does not support skip.
        priority: {enum: [low, normal, high], default: normal}
        reducers: {type: [integer, "null"], format: int64, minimum: 1}
        previous:
          type: [string, "null"]
          description: The id of the job to start from, or `none` to search all rows. By default, the best earlier job is chosen.
        contract:
          description: Makes the job a check. A string is the contract's YAML text. Omitted in lists.
          oneOf: [{$ref: "#/components/schemas/Contract"}, {type: string}]
        violations:
          type: object
          description: Makes the job list the rows that violate one rule, which has either lhs or not_null. Beside a contract, it lists the rows that break that, and takes only minority_only and limit. columns and exclude_columns select the listed columns.
          additionalProperties: false
          properties:
            lhs: {$ref: "#/components/schemas/Names"}
            rhs: {type: [string, "null"]}
            not_null: {$ref: "#/components/schemas/Names"}
            where: {$ref: "#/components/schemas/RowCondition"}
            references: {$ref: "#/components/schemas/Reference", description: Lists the orphans of lhs}
            keep_by: {type: [string, "null"], description: "The order whose first row in each group is kept, such as `updated_at desc, id`"}
            minority_only: {type: boolean, default: false, description: Omits the rows to keep}
            limit: {type: [integer, "null"], format: int64, minimum: 1}
        max_error: {$ref: "#/components/schemas/ErrorLimit", description: "Makes the search approximate, with a default max_lhs of 3. Below the number of columns, that limit makes the job partial, with the reason max_lhs"}
        join:
          type: object
          description: Makes the job a join, whose left table is the job's snapshot
          additionalProperties: false
          required: [columns, references]
          properties:
            columns: {$ref: "#/components/schemas/Names"}
            references: {$ref: "#/components/schemas/Reference"}
        foreign_keys:
          type: object
          description: Makes the job search for inclusions among its snapshot and other tables
          additionalProperties: false
          properties:
            tables: {$ref: "#/components/schemas/Names"}
            max_error: {$ref: "#/components/schemas/ErrorLimit", description: "The most orphan rows; by default 1%"}
            profile_keys: {type: boolean, default: true, description: Whether the real keys of finished profiles are added to keys}
            keys:
              type: array
              description: Composite keys in which inclusions are searched too
              items:
                type: object
                additionalProperties: false
                required: [table, columns]
                properties:
                  table: {type: string}
                  columns: {$ref: "#/components/schemas/Names"}
        tables:
          type: object
          description: The snapshot of each table that the other options name. By default, it has the table's name.
          additionalProperties: {type: string}
        column_types:
          $ref: "#/components/schemas/ColumnTypes"
          description: Replaces the types of the snapshots and of the contract. COLUMN applies to every table of the job, and TABLE.COLUMN to one.
    ColumnTypes:
      type: [object, "null"]
      description: By column, the type under which conditions, `keep_by` and joins compare it, such as `date:dd.MM.yy`, or `text` for byte order
      additionalProperties: {type: string}
    Reference:
      description: Columns of a table. A string is short for its table.
      oneOf:
        - {type: string}
        - type: object
          additionalProperties: false
          properties:
            table: {type: [string, "null"], description: "By default, the job's own"}
            snapshot: {type: [string, "null"], description: "The table's snapshot, unless tables has one"}
            columns: {$ref: "#/components/schemas/Names", description: "By default, the names of the referencing columns"}
    ErrorLimit:
      description: The most rows to remove, as a count or as a percentage such as "0.1%"
      oneOf: [{type: integer, format: int64, minimum: 0}, {type: string}]
    NullMode:
      description: skip omits the rows with a NULL in the lhs, and treats NULLs in the rhs as equal
      enum: [equal, distinct, skip]
    Severity: {enum: [warn, fail], default: fail}
    RowCondition: {type: [string, "null"], description: "The rows to which a rule applies, such as `status <> 'cancelled'`"}
    Contract:
      type: object
      additionalProperties: false
      properties:
        column_types: {$ref: "#/components/schemas/ColumnTypes"}
        min_rows:
          oneOf:
            - {type: integer, format: int64, minimum: 0}
            - type: object
              additionalProperties: false
              required: [count]
              properties:
                count: {type: integer, format: int64, minimum: 0}
                name: {type: string, maxLength: 128}
                severity: {$ref: "#/components/schemas/Severity"}
        row_count_change:
          description: A single limit applies to both directions. A percentage is of the previous row count. The rule needs series, previous_snapshot or previous_rows.
          oneOf:
            - {$ref: "#/components/schemas/ErrorLimit"}
            - type: object
              additionalProperties: false
              properties:
                max_decrease: {$ref: "#/components/schemas/ErrorLimit"}
                max_increase: {$ref: "#/components/schemas/ErrorLimit"}
                series: {type: string, description: "The caller's series whose baseline is the previous row count. The submit answers 404 if it does not exist, and 409 if its baseline is disputed or newer than the snapshot"}
                previous_snapshot: {type: string, description: "Replaces the baseline, and leaves the series unchanged"}
                previous_rows: {type: integer, format: int64, minimum: 0, description: Replaces the row count of the previous snapshot}
                name: {type: string, maxLength: 128}
                severity: {$ref: "#/components/schemas/Severity"}
        nulls: {$ref: "#/components/schemas/NullMode"}
        not_null:
          type: array
          items:
            oneOf:
              - {type: string}
              - type: object
                additionalProperties: false
                required: [columns]
                properties:
                  max_violations: {$ref: "#/components/schemas/ErrorLimit"}
                  columns: {$ref: "#/components/schemas/Names"}
                  name: {type: string, maxLength: 128}
                  severity: {$ref: "#/components/schemas/Severity"}
                  where: {$ref: "#/components/schemas/RowCondition"}
        keys:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [columns]
            properties:
              columns: {$ref: "#/components/schemas/Names"}
              max_violations: {$ref: "#/components/schemas/ErrorLimit"}
              name: {type: string, maxLength: 128}
              severity: {$ref: "#/components/schemas/Severity"}
              where: {$ref: "#/components/schemas/RowCondition"}
              nulls: {$ref: "#/components/schemas/NullMode"}
        dependencies:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [lhs, rhs]
            properties:
              lhs: {$ref: "#/components/schemas/Names"}
              rhs: {$ref: "#/components/schemas/Names", description: Each column is a rule of its own}
              max_violations: {$ref: "#/components/schemas/ErrorLimit"}
              name: {type: string, maxLength: 128}
              severity: {$ref: "#/components/schemas/Severity"}
              where: {$ref: "#/components/schemas/RowCondition"}
              nulls: {$ref: "#/components/schemas/NullMode"}
        foreign_keys:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [columns, references]
            properties:
              columns: {$ref: "#/components/schemas/Names"}
              references: {$ref: "#/components/schemas/Reference"}
              max_violations: {$ref: "#/components/schemas/ErrorLimit"}
              name: {type: string, maxLength: 128}
              severity: {$ref: "#/components/schemas/Severity"}
              where: {$ref: "#/components/schemas/RowCondition"}
    JoinValues:
      type: array
      description: At most 10, the heaviest first
      items:
        type: object
        additionalProperties: false
        properties:
          values: {type: array, items: {type: string}, description: One for each join column}
          left_row_count: {type: integer, format: int64}
          right_row_count: {type: integer, format: int64}
    JoinSide:
      type: object
      additionalProperties: false
      properties:
        snapshot: {type: string}
        columns: {$ref: "#/components/schemas/Names"}
        row_count: {type: integer, format: int64}
        matched_row_count: {type: integer, format: int64}
        orphan_row_count: {type: integer, format: int64, description: "The rows without a NULL that match no row"}
        null_row_count: {type: integer, format: int64}
        matched_value_count: {type: integer, format: int64}
        orphan_value_count: {type: integer, format: int64}
        max_fan_out: {type: integer, format: int64, description: "The most rows of the other table that one row matches"}
        heaviest_orphans: {$ref: "#/components/schemas/JoinValues"}
    JoinReport:
      type: object
      additionalProperties: false
      required: [kind, left, right, result_row_count, heaviest_values]
      properties:
        kind: {enum: [join]}
        left: {$ref: "#/components/schemas/JoinSide"}
        right: {$ref: "#/components/schemas/JoinSide"}
        result_row_count: {type: number, description: "The rows of the inner join: an exact integer, which can exceed 2^63"}
        heaviest_values: {$ref: "#/components/schemas/JoinValues"}
    ForeignKeyReport:
      type: object
      additionalProperties: false
      required: [kind, max_error, tables, keys, items]
      properties:
        kind: {enum: [foreign_keys]}
        max_error: {type: string}
        tables:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              name: {type: string}
              snapshot: {type: string}
              row_count: {type: integer, format: int64}
              omitted_columns: {$ref: "#/components/schemas/Names"}
              column_types: {$ref: "#/components/schemas/ColumnTypes", description: "The declared types of the search, and `text` for a column of an inclusion with text that is no value of the other column's type; absent from a report of a release before 0.5.0"}
              struct_fields:
                type: array
                description: The columns that are fields of a struct; absent from a report of release 0.3.0
                items:
                  type: object
                  additionalProperties: false
                  properties:
                    column: {type: string}
                    path: {$ref: "#/components/schemas/Names"}
        keys:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              table: {type: string}
              columns: {$ref: "#/components/schemas/Names"}
              searched: {type: boolean, description: False if too many tuples may be included in the key}
        items:
          type: array
          description: Every inclusion, the most plausible reference first
          items:
            type: object
            additionalProperties: false
            properties:
              verdict: {enum: [reference, redundant, accidental, not_unique]}
              table: {type: string}
              columns: {$ref: "#/components/schemas/Names"}
              referenced_table: {type: string}
              referenced_columns: {$ref: "#/components/schemas/Names"}
              checked_row_count: {type: integer, format: int64, description: "The rows without a NULL in columns"}
              orphan_row_count: {type: integer, format: int64}
              matched_value_count: {type: integer, format: int64}
              referenced_value_count: {type: integer, format: int64}
              referenced_duplicate_count: {type: integer, format: int64}
    CheckReport:
      type: object
      additionalProperties: false
      required: [kind, passed, row_count, checks]
      properties:
        kind: {enum: [check]}
        passed: {type: boolean, description: Whether no rule has the verdict failed}
        snapshot: {type: string}
        row_count: {type: integer, format: int64}
        min_rows: {type: integer, format: int64}
        checks:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              kind: {enum: [min_rows, row_count_change, not_null, key, fd, foreign_key]}
              references: {$ref: "#/components/schemas/Reference"}
              name: {type: [string, "null"]}
              severity: {$ref: "#/components/schemas/Severity"}
              nulls: {enum: [equal, distinct, skip, null]}
              where: {$ref: "#/components/schemas/RowCondition"}
              verdict: {enum: [passed, skipped, warned, failed], description: Only releases before 0.5.0 skipped a rule}
              selected_row_count: {type: integer, format: int64, description: The rows that where selects}
              previous_snapshot: {type: [string, "null"]}
              previous_row_count: {type: [integer, "null"], format: int64}
              listing:
                description: The options of the job that lists the violating rows, if there are any
                oneOf: [{$ref: "#/components/schemas/JobOptions"}, {type: "null"}]
              lhs: {$ref: "#/components/schemas/Names"}
              rhs: {type: [string, "null"]}
              passed: {type: boolean}
              violation_count: {type: integer, format: int64, description: "The missing rows, the change, the NULLs, or the fewest rows to remove"}
              max_violations: {type: integer, format: int64}
              violating_group_count: {type: [integer, "null"], format: int64}
              witness: {$ref: "#/components/schemas/Explanation/properties/witness"}
    ApproximateReport:
      type: object
      additionalProperties: false
      required: [kind, row_count, max_violations, items]
      properties:
        kind: {enum: [approximate]}
        row_count: {type: integer, format: int64}
        nulls: {enum: [equal, distinct]}
        max_violations: {type: integer, format: int64}
        column_count: {type: integer, format: int64, description: "The selected columns; larger items may be missing unless checked_level equals it. Absent before release 0.4.0"}
        max_lhs: {type: integer, format: int64}
        checked_level: {type: integer, format: int64, description: Below max_lhs in a partial result}
        real_rules:
          type: [object, "null"]
          description: The real rules within max_violations. Null if the job ended before them, and absent before release 0.5.0
          properties:
            rules: {type: array, items: {$ref: "#/components/schemas/RealRule"}}
            searched_level: {type: integer, format: int64, description: The largest LHS size that was searched}
            truncated: {type: boolean, description: Whether a limit on the work may have omitted rules}
            keys_only: {type: boolean}
            profiled_columns: {$ref: "#/components/schemas/Names"}
            columns: {type: array, description: The figures of the columns that the exports need, items: {type: object}}
        items:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              kind: {enum: [key, fd]}
              lhs: {$ref: "#/components/schemas/Names"}
              rhs: {type: [string, "null"]}
              violation_count: {type: integer, format: int64, description: The fewest rows to remove}
    Violations:
      type: object
      additionalProperties: false
      properties:
        kind: {enum: [violations]}
        violating_group_count: {type: integer, format: int64}
        removal_row_count: {type: integer, format: int64}
        listed_row_count: {type: integer, format: int64, description: "All stored rows, whatever the limit"}
        matching_row_count: {type: integer, format: int64, description: "The stored rows that the parameter keep selects, whatever the limit; only with rows"}
        unlisted_row_count: {type: integer, format: int64, description: The further rows that the job's own limit has cut off}
        selected_row_count: {type: [integer, "null"], format: int64, description: "The rows that 'where' selects; null if a release before 0.4.0 stored the listing"}
        types: {$ref: "#/components/schemas/Names", description: "By column, as the snapshot names them"}
        omitted_columns: {$ref: "#/components/schemas/Names", description: "The lists, maps and variants, whose values are not read"}
        struct_fields:
          type: object
          description: The columns of each struct whose name and a dot also start the name of a column outside it
          additionalProperties: {type: array, items: {type: string}}
        columns: {$ref: "#/components/schemas/Names"}
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              group: {type: integer, format: int64}
              shard: {type: string}
              row: {type: integer, format: int64}
              keep: {type: boolean}
              values: {type: array, items: {type: [string, "null"]}}
    Job:
      type: object
      additionalProperties: false
      required: [id, snapshot, snapshot_id, state, reason, levels_checked, unreachable_shards, key_count,
                 dependency_count, result_checksum, stats, owner, options, progress]
      properties:
        id: {type: string}
        kind: {enum: [profile, check, violations, approximate, join, foreign_keys]}
        snapshot: {type: string}
        snapshot_id: {type: string, description: "Never reused, unlike the name"}
        database: {$ref: "#/components/schemas/DatabaseSource"}
        referenced_snapshots:
          type: array
          description: The other snapshots that the job reads
          items:
            type: object
            additionalProperties: false
            properties:
              name: {type: string}
              id: {type: string}
        state: {$ref: "#/components/schemas/JobState"}
        reason:
          type: [string, "null"]
          description: |
            Of a partial job, max_lhs, timeout, result_too_large, out_of_memory or disk_full.
            Of a failed job, an error code, driver_lost or result_lost.
        message: {type: [string, "null"], description: "Why the job failed or is held; or that it was answered from a stored result. A list of jobs omits a cause that may quote a row value"}
        verdict:
          enum: [passed, warned, failed, null]
          description: Of a complete check. Null for any other job, and for a check that release 0.1.0 stored, whose report has `passed`.
        interim_levels: {type: array, description: "The whole levels that interim=true reads while the job runs, and after a cancel or a failure", items: {type: integer, format: int64}}
        levels_checked: {type: array, items: {type: integer, format: int64}}
        unreachable_shards: {$ref: "#/components/schemas/Names"}
        key_count: {type: integer, format: int64}
        dependency_count: {type: integer, format: int64}
        result_checksum: {type: [string, "null"]}
        owner: {type: string}
        options: {$ref: "#/components/schemas/JobOptions"}
        queue_position: {type: [integer, "null"], format: int64, minimum: 1}
        driver_worker: {type: [string, "null"]}
        result_version: {type: [string, "null"], description: The version that computed the result. Null if there is none or it is older than 0.3.0.}
        result_warning: {type: [string, "null"], description: "Text that names the release that computed the result, if known faults of that release may have made it wrong"}
        reused_job: {type: [string, "null"], description: The job whose stored result answered this one}
        previous:
          type: [object, "null"]
          description: What the search took over from an earlier job. Null if it searched all rows, or the caller may not read that job.
          additionalProperties: false
          properties:
            job: {type: string}
            old_row_count: {type: integer, format: int64, description: "The rows that the earlier job had too, in whichever file"}
            new_row_count: {type: integer, format: int64}
            deleted_row_count: {type: [integer, "null"], format: int64, description: The other rows of the earlier job. Null if the job is older than 0.3.0.}
            agree_set_count: {type: integer, format: int64, description: The earlier counterexamples whose rows still exist}
            lost_agree_set_count: {type: [integer, "null"], format: int64, description: The other earlier counterexamples. Null if the job is older than 0.3.0.}
        no_previous_reason: {type: [string, "null"], description: "Why the search took nothing over, as text; with reused_job, the search of that job. Only the job's owner and admins see it."}
        submitted_at: {type: [string, "null"], format: date-time}
        started_at: {type: [string, "null"], format: date-time}
        finished_at: {type: [string, "null"], format: date-time}
        progress:
          type: [object, "null"]
          description: Null unless a driver is running
          additionalProperties: false
          properties:
            phase: {type: string, description: "encode, seed, rules, search, rank or store"}
            finished_pivot_count: {type: integer, format: int64}
            pivot_count: {type: integer, format: int64}
            levels_checked: {type: array, items: {type: integer, format: int64}}
            key_count: {type: integer, format: int64}
            dependency_count: {type: integer, format: int64}
            remaining_seconds: {type: [number, "null"], description: "An extrapolation; null unless the recent ones have predicted about the same end"}
            steps:
              type: array
              description: The steps of the search that the current driver has started, in order
              items:
                type: object
                additionalProperties: false
                required: [description, reason, finished]
                properties:
                  description: {type: string, description: For display only}
                  reason: {type: string, description: Why the planner chose the step; for display only}
                  finished: {type: boolean, description: False while the step runs}
        stats:
          type: object
          additionalProperties: false
          required: [row_count, elapsed_seconds, shuffle_count, shuffled_bytes,
                     validated_candidate_count, received_bytes_by_worker]
          properties:
            row_count: {type: integer, format: int64}
            elapsed_seconds: {type: number}
            driver_count: {type: [integer, "null"], format: int64, description: "The drivers that were started. Above 1, the following figures are only those of the last. With reused_job, the count of that job, or null once it is deleted."}
            shuffle_count: {type: integer, format: int64}
            shuffled_bytes: {type: integer, format: int64}
            validated_candidate_count: {type: integer, format: int64}
            received_bytes_by_worker:
              type: object
              description: Empty in lists
              additionalProperties: {type: integer, format: int64}
            counters:
              type: object
              description: How often each mechanism of the search ran; for diagnosis only
              additionalProperties: {type: integer, format: int64}
            phases:
              type: array
              items:
                type: object
                additionalProperties: false
                properties:
                  name: {type: string}
                  elapsed_seconds: {type: number}
                  cpu_seconds: {type: number}
                  peak_memory_bytes: {type: integer, format: int64}
                  shuffled_bytes: {type: integer, format: int64}
    Item:
      type: object
      additionalProperties: false
      properties:
        kind: {enum: [key, fd]}
        lhs: {$ref: "#/components/schemas/Names"}
        rhs: {type: [string, "null"]}
    Page:
      type: object
      additionalProperties: false
      properties:
        total_count: {type: integer, format: int64}
        offset: {type: integer, format: int64}
        columns: {$ref: "#/components/schemas/Names", description: The names that a filter can use}
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
    Summary:
      type: object
      additionalProperties: false
      properties:
        row_count: {type: integer, format: int64}
        column_count: {type: integer, format: int64}
        complete: {type: boolean}
        checked_level: {type: integer, format: int64}
        keys_only: {type: boolean}
        nulls_distinct: {type: boolean}
        key_count: {type: integer, format: int64}
        dependency_count: {type: integer, format: int64}
        rules: {type: array, description: "All real rules, best first", items: {$ref: "#/components/schemas/RealRule"}}
        missing_rules_reason: {type: [string, "null"], description: Why real rules may be missing}
        keys: {type: array, items: {$ref: "#/components/schemas/RankedKey"}}
        constant_columns: {$ref: "#/components/schemas/Names"}
        equivalent_columns: {type: array, items: {$ref: "#/components/schemas/Names"}}
        dependencies: {type: array, items: {$ref: "#/components/schemas/DependencyGroup"}}
        nearly_unique_columns:
          type: array
          description: The keys of one column among the rules that only duplicates break
          items:
            type: object
            additionalProperties: false
            properties:
              column: {type: string}
              duplicate_row_count: {type: integer, format: int64}
        broken_dependencies:
          type: array
          description: The broken dependencies among the rules
          items:
            type: object
            additionalProperties: false
            properties:
              kind: {type: string, enum: [fd]}
              lhs: {$ref: "#/components/schemas/Names"}
              rhs: {type: string}
              removal_row_count: {type: integer, format: int64, description: Counted on all rows}
    RealRule:
      type: object
      description: A key or dependency that chance does not explain. It holds only if violation_count is 0
      additionalProperties: false
      properties:
        kind: {type: string, enum: [key, fd]}
        lhs: {$ref: "#/components/schemas/Names"}
        rhs: {type: [string, "null"]}
        violation_count: {type: integer, format: int64, description: "The fewest rows to remove, counted on all rows"}
        skips_nulls: {type: boolean, description: Whether it ignores the rows with a NULL in lhs}
        repeated_rows:
          type: [string, "null"]
          enum: [duplicates, different, mixed, unknown, null]
          description: What the rows that break a key are. Null for a dependency, and for a key that holds
        value_count_estimate: {type: integer, format: int64, description: "Of lhs, only in the report of an approximate search"}
    RankedKey:
      type: object
      additionalProperties: false
      properties:
        columns: {$ref: "#/components/schemas/Names"}
        nullable_columns: {$ref: "#/components/schemas/Names"}
        average_bytes: {type: number}
        expected_violations: {type: [integer, "null"], format: int64, deprecated: true, description: Null since release 0.5.0; read accidental}
        accidental: {type: boolean}
    DependencyGroup:
      type: object
      description: Redundancy is rows minus distinct LHS values; unless exact, both are rough and only rank the group
      additionalProperties: false
      properties:
        lhs: {$ref: "#/components/schemas/Names"}
        rhs: {$ref: "#/components/schemas/Names"}
        other_rhs: {$ref: "#/components/schemas/Names"}
        distinct_count: {type: integer, format: int64}
        redundancy: {type: integer, format: int64}
        exact: {type: boolean}
        expected_violations: {type: [integer, "null"], format: int64, deprecated: true, description: Null since release 0.5.0; read accidental}
        accidental: {type: boolean}
    Change:
      type: object
      additionalProperties: false
      properties:
        key_count: {type: integer, format: int64}
        dependency_count: {type: integer, format: int64}
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
    Diff:
      type: object
      additionalProperties: false
      properties:
        removed_columns: {$ref: "#/components/schemas/Names"}
        added_columns: {$ref: "#/components/schemas/Names"}
        rules:
          type: [object, "null"]
          description: The changes of the real rules; null unless the earlier job has counted them
          additionalProperties: false
          properties:
            lost: {type: array, items: {$ref: "#/components/schemas/RealRule"}}
            gained: {type: array, items: {$ref: "#/components/schemas/RealRule"}}
            broken_more_often:
              type: array
              items:
                type: object
                additionalProperties: false
                properties:
                  rule: {$ref: "#/components/schemas/RealRule"}
                  previous_violation_count: {type: integer, format: int64}
                  exact: {type: boolean, description: False if the rule's violation_count is a lower bound}
            undecided:
              type: array
              description: Rules of the earlier job that may have become worse
              items: {$ref: "#/components/schemas/RealRule"}
        unchanged_count: {type: integer, format: int64}
        accidental_change_count: {type: integer, format: int64, description: The changes that only `all` reports}
        lost: {$ref: "#/components/schemas/Change"}
        gained: {$ref: "#/components/schemas/Change"}
        no_longer_minimal: {$ref: "#/components/schemas/Change"}
        newly_minimal: {$ref: "#/components/schemas/Change"}
        undecided_before: {$ref: "#/components/schemas/Change"}
        undecided_after: {$ref: "#/components/schemas/Change"}
        inconclusive_reason:
          type: [string, "null"]
          description: Set if a result has no checked level or fewer than two rows, or if nothing is lost but a rule or a key that may be real is undecided; no change then proves nothing
        missing_rules_reason: {type: [string, "null"], description: Why the earlier result may lack real rules}
        level_limit: {type: [integer, "null"], format: int64, description: The highest level that both checked; null if both are complete}
        has_changes: {type: boolean}
        has_lost_items: {type: boolean}
        text: {type: string, description: What `job diff` prints}
    Explanation:
      type: object
      additionalProperties: false
      required: [holds, witness, row_count, violating_group_count, removal_row_count]
      properties:
        holds: {type: boolean}
        row_count: {type: integer, format: int64}
        violating_group_count: {type: integer, format: int64}
        removal_row_count: {type: integer, format: int64, description: The fewest rows whose removal makes it hold}
        witness:
          type: array
          description: Two rows that break it, or none
          items:
            type: object
            additionalProperties: false
            required: [shard, row, values]
            properties:
              shard: {type: string}
              row: {type: integer, format: int64, description: "From 1, not counting the header"}
              values:
                type: object
                description: By column name
                additionalProperties: {type: [string, "null"]}
              struct_fields:
                type: object
                description: The columns of each struct whose name and a dot also start the name of a column outside it
                additionalProperties: {type: array, items: {type: string}}
    Worker:
      type: object
      additionalProperties: false
      required: [id, address, alive, draining, thread_count, memory_bytes, reserved_memory_bytes, driver_count]
      properties:
        id: {type: string}
        address: {type: string}
        alive: {type: boolean}
        draining: {type: boolean}
        thread_count: {type: integer, format: int64}
        memory_bytes: {type: integer, format: int64}
        reserved_memory_bytes: {type: integer, format: int64}
        driver_count: {type: integer, format: int64}
        version: {type: [string, "null"], description: Null until the worker has reached this leader}
        disk_free_bytes: {type: [integer, "null"], format: int64, description: Of the state directory}
        disk_total_bytes: {type: [integer, "null"], format: int64}
    Coordinator:
      type: object
      additionalProperties: false
      required: [id, url, leader]
      properties:
        id: {type: string}
        url: {type: string}
        leader: {type: boolean}
        state: {enum: [leader, follower, unready, down]}
        version: {type: [string, "null"]}
    User:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        admin: {type: boolean, default: false}
        high_priority: {type: boolean, default: false}
        monitor: {type: boolean, default: false, description: May read the metrics of every user}
        paths:
          type: array
          items: {type: string}
          description: Directories and files under the data roots that the user may snapshot, beside users/NAME; . is all
        state: {enum: [active, unconfirmed], readOnly: true, description: A restore makes every user unconfirmed}
        reused_name: {type: boolean, readOnly: true, description: "An earlier user had the name, so users/NAME is granted only by paths"}
        token:
          type: string
          writeOnly: true
          pattern: "^[0-9a-fA-F]{64}$"
          description: 32 random bytes in hexadecimal, with which the request can be repeated; generated by default
