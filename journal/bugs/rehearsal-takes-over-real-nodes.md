# A rehearsal of a restore took over the real nodes

- **Found by:** a model testing recoveries and upgrades.
- **How it showed:** Managers were restored with `--forget-shards` beside a cluster that had a spare manager. After a pause of the real managers, the
  real node joined the rehearsal, and 0 of 100 writes that its gateway confirmed were in the real store.
- **Cause:** Whoever held the signing key was the cluster. The restored log listed the real spare, the spare obeyed the last leader to poll it, and a
  node followed any leader that a spare named.
- **Fix:** A cluster is now known by the ID of its managers' group. Every connection's greeting, every poll and every answer to the question of who
  leads carries it. Servers, nodes and the command remember it, and change to another only if an operator has put that one in their cluster's place
  (`enrol.Home`). `--forget-shards` drops the list of servers and begins a new lineage. A restore without that flag is refused while a manager of the
  backup's cluster runs.
- **Cost:** The greeting has one more field, and each `--dir` one more file. After `--forget-shards` or a second bootstrap at new addresses, spares
  need corrected credential files, as nodes did already. A server follows managers that were restored at new addresses only once its own have been
  silent for 3 s. Members of v0.7.0 check nothing.
- **Test:** `TestARehearsalAtASparesAddressGetsNoRealNode`, `TestManagersRestoredElsewhereTakeOverForGood`, and the tests of `enrol.Home`.
- **Notes:** Dropping the list of servers would have passed the case alone, but not a rehearsal on a former spare's host, or a `shard add` of real
  addresses. An identity that a plain restore keeps was rejected too, since old managers that come back would still command the store. In the first
  version a spare gave only its cluster's ID, so a node did not follow it to restored managers. A rehearsal that leaves out the flag is
  [another bug](unforgotten-rehearsal-shares-target.md).
