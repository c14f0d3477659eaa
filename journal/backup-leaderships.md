# Telling a clone's commits from the original's

**The problem.** A clone from snapshots has every name and number of the original. If a shard is down in the original, the clone goes on with that shard's chain, and nothing forks.
v0.8.0 inferred the writer from the notes of histories. A clone that changed no chain kept the original's very note, and [a restore mixed the two](bugs/backup-history-mixes-two-clusters.md).

**The rule.** A clone's managers must elect a leader before its shards get a plan. Each leadership draws a random ID, logs it, and sends it with the plan. A shard names it in its chain before it adds a segment.
An instant is offered only if, for one leadership, every shard had the log up to that instant under it. The managers of one leadership are of one cluster, so that needs no inference.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A history ends a chain at any ID that its managers have not logged | Managers that are restored from a backup have not logged the later ones, so an ordinary recovery would lose everything since the next election. And the clone has logged the original's ID, so its own restore would still mix. |
| Put the IDs in the history's note | Every election would add a note, and each shard compares all pairs of notes every second. |
| A tree of leaderships in the target | The original's leader goes on after its "child" has begun, which takes objections or a clock to see. |
| **One leadership common to all shards** | |

The logged IDs are still needed in one case. If a clone runs every shard, as it must in a store of one, its leadership is common to all. Only the original's managers know that it is not theirs.
They cannot tell that from having started on old snapshots themselves, so they offer both histories, as they do after a fork. Restored managers and `backup verify` take such a clone for a restart, which is all that the target shows.

**The cost.** A shard that is cut off from the managers through an election gives no later instant until it hears them again. I took it that `status` shows such a shard as silent, which [was wrong](bugs/green-backup-stops-at-managers-election.md). The backup's age now shows it.
Each chain gets two empty objects for each leader of the shard or the managers, and pruning now deletes those.

**Two objects, and not one.** A name that is put after the segment leaves a moment in which the clone's commits have the original's name. One that is put before may be followed by nothing, and another leader then puts its own at the same place.
So it is put before, and again after the first segment. Two names at one place count for neither.

**Earlier backups.** v0.8.0 named a note in the same place. In a contested target those names go through the same rule, which gives what the inference gave in its tests. In any other target they say nothing,
so no instant that v0.8.0 offered there is lost.

[The rule for the shards' order](backup-order.md) also refuses a mix, since a clone in another network shares no timescale with the original. This rule holds under `--accept-reordering` too.
