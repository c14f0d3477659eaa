# A module's only replica that hangs from its first call is never replaced

- **Found by:** a model that tested the manual. It watched the replica for 60 s.
- **Cause:** A process was replaced only if one of the method's calls had finished in it, or in another replica. That keeps a cause which no restart cures from costing more than one restart.
  But a deadlock in the first call is cured by a restart, and an only replica then waited for an operator.
- **Fix:** An only replica with three leaked calls is replaced two minutes after the route's `Timeout`, even if no call has ever finished. If that does not cure it, the managers' pause between
  restarts grows to 10 minutes. Where a module has several replicas and none has ever finished a call, they are still left alone, and the judge rolls such a version back.
- **Test:** `TestAnOnlyReplicaThatHangsFromItsFirstCallIsReplacedLater`. It takes the place of an assertion that such a process is left alone for two minutes, which still holds.
