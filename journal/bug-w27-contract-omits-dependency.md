# W27: a generated contract omits a dependency that the summary calls real

**Found by** an independent tester of the inputs. A tester of the rules saw it in 16 of 577 dependencies.

**Symptom.** `product, region` determine `unit_price`, which determines `tier`. The contract had no rule and no comment for `tier`, so 5,000 wrong tiers passed.

**Cause.** A contract omits a dependency of a category on a measure. `removeImplied` still used it as a premise, on purpose: what follows from an omitted item
was thought no more durable. But `product, region -> tier` has its own evidence, and nothing enforced it.

**Fix.** Only enforced rules are premises. A real dependency that the contract neither has nor implies is now a comment. Two other silent omissions are gone:

- Only the best 1,000 dependencies were examined, although most of them follow from others. Now 50,000 are, and a forward pass that drops what earlier ones imply keeps that
  cheap; it gives the same cover. The cover stops at 2,000, since `check` takes 10,000 column names, and a comment then says `INCOMPLETE`.
- A rule named one column of a class, even if chance explains the class, whose equivalence the contract then lacks. With five regions, `customer -> region_id` was
  enforced and `customer -> region_name` was not. Such a class is now written out.

**Tests.** `JudgmentAgreementTest.enforcesADependencyThatFollowsOnlyFromAnOmittedOne`, `writesMoreThanAThousandDependenciesToAContract` (1,000 of 1,200 before) and `agreesOnRandomTables`.

**Cost.** A second pass over the items up to level 3. The contracts of `dense` and of seven public tables have the same rules as before; that of nycflights13-flights has three more comments.
