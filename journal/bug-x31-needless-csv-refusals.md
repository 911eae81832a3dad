# X31: the fixes for totals and first rows refuse ordinary CSV files

**Found by** an independent tester of the fixes for [K7](bug-k7-first-row-as-header.md), [K8](bug-k8-row-of-totals.md) and [W33](bug-w33-null-typed-struct.md). Release 0.3.0 read all three inputs.

| Input | Cause | Outcome |
|---|---|---|
| The categories `male`, `female` and `total` for each year | Only the last row was examined | Fixed. A label that an earlier row has too is a category. That costs a second pass, which stops at the second such row |
| `Sales Region,Head Office,revenue` above `North Region,North Office,0` | Two shared last words outweighed one name above numbers | Fixed. Last words count only if no field is clearly a name |
| Parquet with `price` in one file and a flat `price.net` in another, under `--union-by-name` | A dotted name and a struct field are one column | Kept. `json_normalize` writes exactly this for a value that is a number in one batch and an object in the next, so a rule on `price` has two readings. Excluding `price` reads the rest |

**Tests.** `AmbiguousRowsTest.readsOtherRowsWithTheWordTotal` and `refusesAFirstRowWhoseFieldsEndLikeTheValuesBelow`.
