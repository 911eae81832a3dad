# K47: the upgrade page misdescribed the API's stability

**Found by** a comparison of the documents. The page said that the API "only gains fields and operations", while the changelog of 0.3.0 lists three changes of existing behaviour.

| Change in 0.3.0 | Why it is not undone |
|---|---|
| `diff` omits accidental items unless `all=true` | Programs written for 0.3.0 rely on it, so going back would be a second incompatible change |
| A listing with NULL groups needs `nulls` | The earlier default marked 3,904 different customers for removal because one column was NULL |
| Three counters were replaced | The OpenAPI description already called counters "for diagnosis only" in 0.2.0, and their mechanisms are gone |

Release 0.4.0 also refuses requests that had wrong answers, so the code cannot keep the literal sentence and be exact.

**Fix.** The page now says what holds: operations and fields stay, a changed default or a new refusal is among the upgrade steps, and counter names may change. This is less than the sentence
seemed to promise. The OpenAPI description has lost no operation or field since 0.3.0. No code changed, so there is no test.

**Since 0.5.0.** The promise had no test, and the real rules broke it: the summary lost `expected_violations`, with only an upgrade step. A comparison of every response of an upgraded cluster with its
responses under 0.4.0 showed that. The field is back, as null, which 0.4.0 already allowed; its value came from sampled rates that a result no longer stores. `ApiStabilityTest` compares the description with that of 0.4.0.
