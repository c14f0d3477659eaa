# A database that is resumed from a snapshot of memory replays a lost write

- **Found by:** a model reading the roll call. The tests put older rows back under the same start, ids and origin, which is all that a server can see of
  such a resume apart from the clock. No virtual machine was used.
- **How it showed:** The servers were restarted with the resume, or the first to reach the database had been cut off since before the snapshot. Retries were
  told `done` for lost writes.
- **Cause:** The servers were asked for their last commits only after a new start, and a restarted server knew only its first commit under that start.
- **Fixed in part:** A server overwrites its file before it acknowledges each commit, and answers a roll call from it after a restart. One that starts, or has not
  reached the database for 2 s, calls the roll before it serves. A loss also makes the revisions skip, since their clock may have gone back with the rows.
- **Cost:** One unsynced overwrite of a small file for each batch on PostgreSQL. While a server is down, another that starts or has stalled writes 2 s later.
- **Now an [assumption](../../docs/guarantees.md#what-they-assume):** It goes unnoticed if every server that has committed since the snapshot is silent or has lost its file, or lost the file's last half minute with its
  power. So may a snapshot that is resumed within 2 s.
- **Why:** Take two runs in which server B is away, and returns to find A dead. In one, A died just after the rows that B finds. In the other, A went on, and the
  database was resumed from those rows with its clock corrected. B sees the same in both, so no rule can tell them apart. It can only take both for a loss.
  That would end the whole store's answers, and its running keyed requests, whenever a server restarts or stalls while another is down, and whenever
  the servers start over 2 s apart. Those are ordinary events.
- **What failed:** That rule was tried in its plainest form: a loss whenever a server in such a roll call is silent or knows of no commit. An upgrade from v0.5.0 then made
  20 of 20 stored answers and 10 of 10 running requests `unknown`, and four of the store's tests met a loss that had not happened. It was taken out.
- **A narrower rule failed too:** a loss only if the server knows of a commit of its own, and another is silent. That spares an upgrade's first start, and it
  made the open case right. But stopping one server and restarting the other, with nothing lost, then made the stored answers `unknown`. That is the first
  of the two runs, and far commoner than the second, so the rule was left out.
- **What could work, and was not built:** Only a party outside the shard can tell the two runs apart. Each stored answer could carry the latest mark of every
  PostgreSQL shard, to be checked at a replay. That costs each keyed request a round trip to each such shard, and changes the answers' format. Or replays could be
  refused from B's return until A answers or is replaced, which makes every retry depend on one dead machine. The managers could remember a mark each second,
  but would miss the last second's commits. If no outside party has recorded the lost commits, no rule can notice them.
- **Since [generations](../generations.md),** the leading manager does remember a mark each second, and a trigger notices rows that SQL puts back.
- **Also weighed:** A broken connection is no sign, since a pooler hides it. A clock that has fallen behind is none, since a guest agent corrects it.
- **Test:** `TestARestartedServerNoticesAResumedDatabase`, `TestAServerThatWasAwayAsksWhetherTheDatabaseWasResumed` and `TestAResumedClockRepeatsNoRevision`.
