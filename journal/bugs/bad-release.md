# bad-release

**Checked by** a model that wrote none of the product. Part (a) kills a node 3 s into a bad deploy, or at its first 500 if that is sooner, and wants good answers within 3 s of `rollback`.

**Verdict.** The case races with the cut, and is wrong if the cut wins. A node that dies after the cut still has the right to admit to the bad version. It cannot be told
from one that is cut off, so "no going back" makes the rollback wait out its lease. When the node died first, on a busy host, all three parts passed and the rollback took 0.7 s.
The other order was seen only in the simulation.

**Test.** `TestARollbackWaitsOnlyForAMachineThatDiedAfterTheCut` allows 1 s in the first order, and one lease in the second.
