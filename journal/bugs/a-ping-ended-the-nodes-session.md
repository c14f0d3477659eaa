# A ping ended the node's session

- **Found by:** a model running `faults-zones.json`, before the change had landed.
- **How it showed:** After a partition, two machines held leases and sent reports, but got no more orders. The next rollout never ended.
- **Cause:** A node that suspects that its zone is cut off asks the managers whether they answer. It used `OpLeader`, which also begins a new session on its
  connection. The call that waited for orders belonged to the old one.
- **Fix:** It sends an operation that no manager serves, and takes the refusal as the answer.
- **Test:** `TestOnlySilentManagersAreOutOfReachAndAskingEndsNoSession`.
