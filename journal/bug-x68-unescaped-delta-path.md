# X68: a space in the name of a Delta partition column refused the table

**Found by** an independent tester of the connectors.

**How it showed.** A table that delta-rs 1.5.0 partitioned by `order date` was refused with "Illegal character in path at index 5". A name with a colon, such as `ga:date`, failed too.

**Cause.** The path of an action is a URI, but delta-rs escapes neither character in a column's name. Delta Kernel refuses the space, and takes the text before the colon for a scheme.

**Fix.** `LogActions` escapes spaces, and the colons of a first segment that has an `=`, in the `add` and `remove` actions of commits and checkpoints. A `remove` with the escaped path thereby matches an `add` with the unescaped one.

**Test.** The three cases of `DeltaTableTest.readsAPathWithUnescapedCharacters` failed before the fix. The tester's script passes, and delta-rs tables with 14 different names that have special characters are read.

**Cost.** None known.
