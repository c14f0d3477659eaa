# A test of the managers could not listen again at a restart

- **Found by:** one failure of `TestADryRunWaitsForMachinesToFindANewLeader` on a busy host, with "address already in use".
- **Cause:** The test listened as soon as the last manager had returned. Its listener had presumably yet to close. That was not reproduced.
- **Fix:** The tests wait until they can listen. No assertion changed, and no other model has reviewed this.
