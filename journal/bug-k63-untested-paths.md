# K62, K63: tests that are skipped, and paths without tests

**Found by** a review of the test documents.

**K62 is as intended.** The public tables may not be in the repository, so their tests are skipped without them, with a message. CI fails a test that lacks a program.

**K63 remains in part.** Independent testers have since run full disks, forced rejoins among five coordinators, and joins on S3 against MinIO, and the faults that they found have their own files. The project's history test
still omits full disks, `force-rejoin`, large results and permissions. AWS itself, real REST catalogs, OAuth, dbt, Snowflake and Databricks remain untested.
