# X94: summaries and exports stated what was false or had not been searched

**Found by** an independent tester of the rules, in five forms.

| Remark | Cause | Fix |
|---|---|---|
| "No key was found" and "PARTIAL RESULT" in the exports of `--max-error` | They are made from a result that has the rules and no items | `ProfileResult.hasOnlyRules`; the export says what it has |
| A `--keys-only` contract without a notice | The reason for missing rules ignored that option | `TableRules.findOmission` has it. The exports of keys, and `diff`'s test for unjudged keys, use `findKeyOmission` |
| "No real rule was found: chance explains ..." without a search, and "stopped early" under `--max-lhs 0` | An empty list was taken for a finding | The sentence needs a search, and its second half a whole one |
| "Every real key contains a NULL" beside a broken key | Only the keys that hold were considered | The sentence names both reasons |
| The suggested `explain --duplicates` found no equal rows after `--exclude-columns` | A fixed text | It has `--lhs` with the profiled columns, and `--nulls`, quoted as the commands of a check are |

The search for the same mistake found two more: a rule with more violations than `--max-error` was said to be chance, and a decomposition under `--max-lhs 0` said that no dependency qualifies.

**Not changed.** The suggested command does not name the table. A summary is a function of the result file, which has no path, and is the same from every command.

**Tests.** `ResultRemarksTest`, and `ExportCommandsTest.doesNotDenyTheAccidentalKeysOfAnApproximateSearch`.

**Cost.** `missing_rules_reason` is no longer null for a `--keys-only` job.
