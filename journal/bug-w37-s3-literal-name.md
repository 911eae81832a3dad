# W37: an S3 name with brackets also reads the objects that it matches as a pattern

**Found by** an independent tester of the connectors.

**How it showed.** `s3://lake/orders[1].csv` also read `orders1.csv`, and gave a false violation.

**Cause.** On disk, a segment is literal in each directory that has an entry of that name. The S3 matcher tested each key alone, and accepted both readings.

**Fix.** The listing notes the paths that equal a segment, and matches the candidates again when it is complete. Testing only whether the whole pattern names an object would miss `*/orders[1].csv`.

**Test.** `SharedTablesTest.takesANameWithWildcardCharactersLiterallyIfItExists`.
