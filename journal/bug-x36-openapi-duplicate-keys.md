# X36: `/openapi.yaml` has duplicate keys

**Found by** an independent tester of the fixes to the page, with a strict YAML parser. It was never released.

**Cause.** Two new fields were each added twice, and the tests' parser accepted that.

**Fix and test.** The lines are removed, and `ApiServerTest.describesExactlyTheRoutesInOpenApi` parses strictly.
