# X95: a frame's column names could exceed the URL of its upload

**Found by** an independent tester of the connectors, with 150 ordered columns that had long Russian names.

**Cause.** The options of an upload were a query parameter, and declare each ordered column by name. Only the categories were limited.

**Fix.** With `options_bytes`, the options precede the file in the body, up to the 4 MiB of any JSON body. Both clients use that above 2,000 bytes, so other uploads still work with a coordinator of 0.5.0.

**Rejected.** A larger limit of the header, which proxies do not share. Omitting declarations, which would order those columns as text. A multipart body, which needs a parser and an encoder in each client for the same effect.

**Tests.** `RetryOutcomeTest.uploadsAFileWhoseOptionsExceedTheLimitOfAUrl`, and Python's `test_profiles_many_ordered_columns_with_long_names`. Both failed before.

**Cost.** One more parameter in the API.
