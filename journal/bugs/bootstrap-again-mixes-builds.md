# Two builds served under one number

- **Found by:** a model testing the operator's tools.
- **How it showed:** A machine was paused while the managers were bootstrapped again and a later build became version 1. It kept its old binary under
  that number, and some requests passed through both builds.
- **Cause:** A node matched a version by its number alone.
- **Fix:** A node kills a version whose binary or settings differ from those in its orders, and starts the right one. Grants name the managers' log,
  and after a lapse a node uses no right from another log until it has that log's orders.
- **Not taken:** Numbering a new cluster's versions from the date would also cure it, but would change every first version's number.
- **Cost:** One optional field in a grant. After a restore or recovery of the managers, a node whose lease lapsed waits for its orders.
- **Test:** `TestAVersionIsItsNumberWithItsBinaryAndSettings`, `TestAnEvictedVersionMakesWayForAnotherOfItsNumber` and
  `TestAfterALapseOnlyFreshOrdersCount`.
