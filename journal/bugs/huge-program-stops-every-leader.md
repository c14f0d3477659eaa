# A program of 131,073 methods stopped every leader

- **Found by:** a model testing placement and rollouts on a real cluster.
- **How it showed:** After such a deploy and a restart, no manager could read its state, and requests got 503.
- **Cause:** The log's decoder had a lower limit than the deploy's.
- **Fix:** A deploy is refused beyond 131,072 methods, routes or tables. No value is logged that a manager of v0.5.0 could not decode, and one that is
  in a log already is read.
- **Cost:** Each logged value is scanned once more.
- **Test:** `TestAValueThatSomeManagerCannotReadIsNotLogged` and `TestMalformedDeploysAreRejected`.
