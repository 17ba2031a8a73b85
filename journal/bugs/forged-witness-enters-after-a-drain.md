# forged-witness-enters-after-a-drain

- **State:** fixed
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `a_forged_witness_never_enters_after_a_drain`, `a_refusal_after_a_drain_changes_nothing`
- **Tests:** `a_drain_lets_in_no_witness_that_the_verdict_left_out`, `a_package_that_has_drained_the_pool_is_not_refused_after_all`

## How it showed

A stranger sent a builder a pooled transaction's twin with a forged signature, and a child that used up the pool's headroom. The forgery
entered the template, and the builder mined an invalid block and built on it. Another package was refused after it had drained the pool,
although `testmempoolaccept` had allowed it.

## Cause

After a drain, a package was judged a second time with signatures skipped. The first verdict had verified only the witnesses that it chose,
and the second could choose others, or refuse.

## Fix

There is one verdict. After the drain its stage is copied afresh, with the same swaps and the same conflicts, and committed. A wallet's second
way in no longer skips signatures on the strength of the first. The pool's invariants now verify every pooled witness, so the models and the
fuzzer check it too.

A saved record still notes that this node verified its exact bytes. Without that, a start would verify every record again before it offered any.

## Cost

A package that goes in by the going price has its cheap signatures checked twice. The limit of 100 clusters counts them as they were before the drain.
