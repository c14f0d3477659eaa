# One large, broken machine blocked deploys and rollbacks

- **Found by:** a model testing placement and rollouts on a real cluster.
- **How it showed:** The one machine with 20% more memory could not open a module, and the four others were never tried.
- **Cause:** Only the largest machines measured modules.
- **Fix:** A large machine on which something has failed no longer outranks the others. A smaller one may also measure any module for whose earlier
  size it has four times the room.
- **Cost:** None beyond that of one-broken-machine-drops-deploys.
- **Test:** `TestOneBrokenMachineDropsNoVersion`.
