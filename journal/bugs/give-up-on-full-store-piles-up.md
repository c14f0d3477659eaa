# `OnGiveUp` on a full store retried ever faster

- **Found by:** a tester, which is a model, as a lead, before `OnGiveUp` was released.
- **Cause:** A refused replacement was repeated for as long as its version served. Meanwhile the attempt counted as lost, and each new claim added another such loop: 1,008 tries a minute for one task after 20 minutes. An argument that the version cannot read is a refusal too, so that task never showed as failed.
- **Fix:** A claim stops when it counts as lost, and the next goes on, so the task is replaced once there is room. An unreadable one is kept for the operator.
- **Test:** `TestAFallbackThatAFullStoreRefusesIsTriedByOneClaimAtATime` and `TestATaskThatItsVersionCannotReadIsKept`.
