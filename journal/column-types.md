# Declared types in place of guessed notations

## The problem

CSV has no types, and `--keep-by 'updated desc'` decides which rows a user deletes. Release 0.4.0 ordered text as bytes, unless one of eleven detectors (1,222 lines) recognized a notation whose bytes have another order.
Every tester found a further notation, and W11, W87, W102, W109 and W112 stayed open. Whether a condition was accepted also depended on words in the column's name, and on the order in which values were read.
A time without a zone counted as UTC (K11). Of 30 scripted cases on ordering, conditions and zones, that release passed 14.

No detector can succeed. `06.12.27` is a date in three orders of its fields, and also a version. `draft10` is a counter or an id.

## The decision

Accept a short list instead of refusing a long one. Text has an order only as a plain number, a boolean or extended ISO 8601. Anything else is refused until the user declares a type. All 30 cases now pass.

| Question | Choice | Rejected |
|---|---|---|
| Who decides what a column is? | Each value is decided by itself, against the literal, the other side of the join, or the first value of an ordering | Inferring a type for the column. That needs a further pass, or else depends on the division into files |
| Where is a declaration kept? | In `TableSchema.columnTypes`, by name. A snapshot stores its own, and a job lays its options over them | A component of `TableColumn`, which is part of the key of the encoding cache. A declaration changes no code, so it must not cause a new encoding |
| Stored results | The job's declarations are part of its result key, and a snapshot's are fixed with its id. Empty ones are not serialized, so the digests of earlier requests hold | |
| Do keys use the type? | No. `7.1.27` and `07.01.27` stay distinct | Parsing during the scan, which would put patterns on the main job's path |
| Several tables | A name applies to every table that has it, and `TABLE.COLUMN` overrides | Only to the first table. Two files in one notation would then need two declarations |
| Notation of numbers | An example, as in `decimal:1.234,5` or `integer:v1234` | A locale, which has no prefix or unit, and whose separators users do not know |
| Years of two digits | 1969 to 2068, as in POSIX | The 2000 to 2099 of java.time, under which `31.12.99` follows `01.01.00` |
| A date against a zoned time | Refused | Midnight in UTC, which is a guess like any other zone |
| Repeated and skipped local times | An error | The earlier offset, which can reverse two rows of one night |
| Delta partitions without an offset | The column has the type of local timestamps. Profiles need no option, and the rule for zones does the rest | Refusing the table |
| Categories | The footer's Arrow schema says that a dictionary is ordered, so ordering is refused on any interface. The Python client declares `enum:...` for a frame | The client's search of the condition's text with regular expressions, which missed uploads and files |

A pattern is tested when it is declared, by parsing what it formats. That refuses `yyyy-mm-dd`, `dd.MM.YYYY` and `hh:mm` without `a` before any row is read.

A refusal now quotes a value. The owner of a job sees its status even after losing access to the snapshot, so that message is shown only to readers.

## Equality

Equality of text must need no declaration, but `day = '2027/01/10'` on ISO dates must not silently select nothing. The test is one-sided: answer "unequal" only where no notation could make the two equal.

- In a join, text without a digit equals no number or time. So `n/a` remains an orphan, while `1,000` is refused. A condition applies this only to times; see below.
- A literal beside a plain date is refused if it has the digits of a day and a year. One beside a plain number is refused if it has no letter and the same significant digits.
- A quoted number is text, so `'01234'` differs from `1234`. For a directory, where Spark infers numbers, that case is refused.

## What went wrong

- The first rule refused any literal with a digit beside a date. `RulePropertyTest` failed on three seeds, where a mixed column had both `v203` and `2024-01-01`.
- Booleans were not plain values at first. The comparison with DuckDB then refused `order by flag` on CSV.
- A 128-bit integer of Polars was listed as a Parquet decimal of 39 digits. pyarrow read it correctly, but DuckDB read 255 as 1.8e19. Listings now have it as text.
- `code IN (...)` created a string for each value and literal, and took 1.36 s against 1.20 s. A test of the first byte removed that.

## What an independent test found

| Fault | Cause | Fix |
|---|---|---|
| `deleted = 0` selected nothing on `true` and `false`, which 0.4.0 refused | "Text without a digit equals no number" is false for booleans | An unquoted number again needs a column of numbers. Exempting only `true` and `false` would have left `t`, `Y` and `no`. A join refuses `true` and `false` |
| `M/d/y` read `1/7/27` as the year 27, and `YYYY-'W'ww-e` had US weeks | Only `yy` was reduced, and weeks follow the locale | `y` reads two or four digits. Weeks are refused, since ISO weeks would be a guess too |
| `time:HH:MM`, `yyyy-MM-DD` and `ss.n` were accepted (found in the review of the previous row) | They parse what they format. `HH:MM` read `10:05` as 10:00 in May | The letters are checked as well: no field of a date in a time, no repeated letter, no `D` with `M`, and no `n` |
| Local INT96 ignored a declared zone, and matched no row of its INT64 copy | INT96 was always UTC | The Arrow schema decides. Letting a declaration shift any INT96 would have moved Spark's instants under a contract that is meant for CSV |
| `text` made valid rows orphans against doubles and decimals | The typed side was printed, as `5.0`, and compared as bytes | Declared text is read in the other column's kind, and only integers can be declared text in a join |
| A literal on a floating-point column ignored the declared notation | That case had a parser of its own | It uses the common one |
| A contract's `left.a` overrode a job's `a`, and a self-join dropped `right.a` | Declarations were merged by key, and a table has one schema | The job's name replaces the qualified ones. Two types for one column are refused |
| The contract of `foreign-keys`, and the command that `check` prints under `--where`, lacked the types | Neither was given them | Both repeat the types that they need |

## Cost

One million rows of CSV (58 MB), in one process on four cores of a loaded machine. Medians and ranges of five alternating runs, in seconds, with equal output from both builds.
The conditions select rows for `violations --not-null`. The listings have 500,000 groups of two rows.

| Command | 0.4.0 | Declared types |
|---|---|---|
| No condition | 0.92 (0.89-0.94) | 0.95 (0.90-0.99) |
| `weight > 500` | 1.34 (1.24-1.38) | 1.39 (1.24-1.47) |
| `code IN ('C1', 'C20', 'C300')` | 1.33 (1.14-1.37) | 1.28 (1.22-1.37) |
| `updated >= '2027-01-01'` on ISO timestamps | 4.15 (3.74-4.38) | 3.02 (2.99-3.20) |
| The same on `timestamp:dd.MM.yy HH:mm:ss` | | 2.76 (2.65-2.89) |
| `--keep-by` on numbers | 5.95 (5.24-6.32) | 5.63 (4.81-5.72) |
| `--keep-by` on ISO timestamps | 8.19 (7.58-8.70) | 7.07 (6.20-7.33) |
| The same on the declared pattern | | 5.84 (5.33-6.24) |

The regular expression for ISO 8601 is slower than a `DateTimeFormatter` with a fixed pattern. Conditions are not on the main job's path, so it was not optimized.

The change added 2,234 lines of main code, including the clients' forms and options, and deleted 2,055.

## What no evidence separates

These are conventions, and the manual states them.

- `20261231 >= 202701` compares dates of two lengths, or two account numbers. `1.10` and `1.9` are versions, or decimals. Both pairs are plain numbers.
- `2027-01-07 08:00-12:00` is a time with an offset, or a delivery window. It is ISO 8601, and is read as such. Without a date, that form needs a declaration.

A snapshot of 0.4.0 gets its ordered categories and local partitions from [a migration](earlier-snapshots.md).
