# `restartable` could name a whole group

- **Found by:** a model reading the code. No release had it.
- **How it showed:** It named all three members of a shard that was electing a leader, and both followers if they were behind. It also named a third of a full fleet just after a change of leader, machines that were still draining, and the last machine that was up.
- **Cause:** Whatever was not known to be at work counted as free to go: an unhealthy member, a machine with no report, one that was not `up`.
- **Fix:** Any member needs a healthy majority of others. A machine with no report counts as full. Draining machines and the last one wait.
- **Test:** `TestABatchTakesNoUnhealthyMemberThatAMajorityNeeds` and the two after it.
