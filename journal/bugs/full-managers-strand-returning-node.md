# A node that returned did not serve while the managers' disks were full

- **Found by:** a model testing the fixes of rollouts and placement.
- **How it showed:** The node of an only replica was killed and started again. A minute later it still answered 503, and the module was down.
- **Cause:** A node's new incarnation is logged before its first lease, and a plan that starts a limited module is logged before it is given out. Nearly full disks refused both.
- **Fix:** The disks' reserve now takes each write by which the cluster gets over a fault: lease holders, machines, plans, servers and the shard map. Each replaces a bounded value.
  Commands, and writes that recur with no fault, are still refused.
- **Cost:** Faults use up a little of the reserve.
- **Test:** `TestANewNodeGetsALeaseAndAnOnlyReplicaWhileTheManagersDisksAreFull`.

The fix was taken out to see a test fail, and the tests were run 20 times with the race detector on a busy host.
