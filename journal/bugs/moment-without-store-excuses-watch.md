# A moment without the store excused a bad release

- **Found by:** a model that ran `workloads/faults-releases.json` on starved cores. A release that failed 5% of its requests was judged good,
  since that was "the share of the machines that cannot reach the store". No fault was under way. v0.6.0 has the same rule.
- **Cause:** The judge averaged that share over the whole watch. A report that a machine lacks the store covers 5 s, so one or two
  of them were enough, though the failures went on before and after. Which machine reported it, and why, was not recorded. A wait of 0.5 s is enough.
- **Fix:** The store explains nothing if too many requests were also lost while every machine had it.
- **Test:** `TestAMomentWithoutTheStoreDoesNotExcuseTheRestOfAWatch`. Of 20 seeds, all were good before the fix, and all are bad after it.
