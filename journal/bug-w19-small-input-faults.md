# W19: small faults in the selection and comparison of inputs

Found by an independent tester of the connectors. The crash in a locale that is not installed belongs to the launcher, and is not covered here.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `'FI'` and `'FI '` in a Delta `CHAR(4)` column were two values, and gave a false key | Spark stores them as written, and pads when it reads. The column's metadata was ignored. | `StoredField.padded` removes trailing spaces, from partition values too | `DeltaTableTest.ignoresThePaddingOfACharColumn` |
| A partition whose value ends in `.crc` was omitted | The exception for names with `=` covered only a leading `_` | It covers the suffix too | `DirectoryDataRootTest.listsPartitionWhoseValueEndsLikeAChecksumFile` |
| `iceberg://lake/sales/orders/files` read `orders` | A JDBC catalog loads a metadata table's base table first, and the first file that it opened was taken | Such a name must be a table that the catalog lists | `IcebergTableTest.refusesTheNameOfAMetadataTable` |
| A repeated request on equal S3 objects with `--equal-files replicas` reported a change | The listing was compared with the shards after copies were removed | A further object passes if its checksum equals a shard's. Any other difference names the object. | `SharedTablesTest.repeatsARequestForEqualObjectsUntilOneChanges` |
| `uint64` in one shard and `double` in another were not comparable | The merge of types omitted `uint64` | It merges with floating point, and so does a decimal of scale 0, to which signed and unsigned shards may have merged first | `ParquetShardReaderTest.comparesDifferentTypesByValue` |

Padding `CHAR` values as Spark does was rejected. It gives the same equality, but a condition such as `code = 'FI'` would then match nothing, since Spark pads the literal too.

## Cost

`StoredField` has a new component. It is false in stored snapshots, and enters the schema's digest only if true. A listing shows `CHAR` values without their padding.
