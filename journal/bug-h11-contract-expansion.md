# H11: an oversized contract exhausted the leader's heap before it was refused

**Found by** an independent tester of the clients.

**Symptom.** One dependency with 30,000 names on each side got 503 `memory_exhausted` after 9 to 23 s, and sometimes cost the leader its term. Nested YAML aliases of 5 KB did the
same, and an alias that contained itself gave a `StackOverflowError`.

**Cause.** Three expansions came before their limit: the LHS was copied for each RHS column, a value was formatted with its aliases expanded, and a struct in `not_null` became
one rule for each field without being counted.

**Fix.** `ContractJson` counts the names of a dependency before it creates its rules, which now share one LHS. It measures the YAML node graph, with every alias counted in full,
before any value is constructed; the walk is iterative and stops at 5 Mi characters, so it also ends a cycle. `Contract` counts the fields of structs.

**Test.** `StateLimitsTest.refusesAContractBeforeItIsExpanded`, which got 503 before. The count of struct fields has no test of its own.

**Cost.** A contract is parsed twice.
