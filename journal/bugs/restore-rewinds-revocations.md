# A restore put back the count of a name's revocations

- **Found by:** a model testing the unreleased changes.
- **How it showed:** After everything was restored from before a `remove`, `revoke node` exited 0 and ended nothing. A machine that was rebuilt got a
  generation that the other nodes refused.
- **Cause:** The managers learnt counts from managers and stores only, and all of those had gone back.
- **Fix:** A node's certificate proves its name's count, and a manager takes that in when the node connects.
- **Cost:** None.
- **Test:** `TestACertificateShowsHowOftenItsNameWasRevoked`.
- **Notes:** A revocation whose name had not connected since was still forgotten, until [nodes got proofs](restored-managers-forget-after-nodes-restart.md).
