# A second node took a leased node's name

- **Found by:** a model testing the control plane.
- **How it showed:** The first node stalled for 2 s. Its twin took the name, and two copies of a `MaxReplicas(1)` module answered side by side.
- **Cause:** A name was free as soon as its holder missed a probe, and to whoever reached a new leader first.
- **Fix:** A name is kept until its holder's lease has ended, also across an election. It passes sooner only if the holder's connection has closed,
  and it had stopped gently or the claimant has its address on the same boot of its kernel.
- **Cost:** A node that crashes and returns at another address, or after a reboot, waits for what is left of about 12 s.
- **Test:** `TestOnlyARestartedNodeTakesItsNameAtOnce`, and `TestANameIsTakenOnlyFromANodeWithNoLease`, which replaces a test that asked for the old
  rule.
