# A shard goes back only by a command

**Problem.** An operator could put older rows under a running shard and tell nobody. Each shard [inferred that](lost-writes.md), told the others, and
repeated old moves while it served. That took about 1,000 lines and had 33 bug files, and three more were open: a write in doubt was applied twice, a
`Settle` vouched for lost work, and a second server met the same loss again. All three have one cause. Processes, tickets and servers' marks from before
a loss lived on after it, and each needed its own exception.

**Rule.** A shard that has proof that it went back stops. It serves again only in a new *generation*, which an operator's command has the managers
log, and which every other shard enters first. Everything that vouches for a write names its generation, and is void in any other.

| What | How it names its generation |
| --- | --- |
| A process | The generation's number is a version that never runs, and is the new floor. The build is deployed again above it. |
| An answer or a claim | Its row holds the number. |
| A write in doubt | Its ticket's date is offset by a multiple of the number. |
| A step of a move | Each load carries the number. |
| A server's last commit | Its mark holds the number. |

## Options

These were weighed by argument. Only the chosen ones were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which answers are earlier? | A number in each expiring row, which costs nothing before the first generation and up to 5 bytes after it | The time of the write, as before. Time goes back with the rows, and three bugs came from moving it past the lost batches. |
| Which tickets are earlier? | An offset in the date, which clients treat as opaque, so those of v0.6.0 obey it | A new field, which they would not send. The version alone leaves out the gateways' writes. |
| Who resumes a shard? | The command itself | A background job that finishes a logged command. It could resume a shard after a later loss that nobody had accepted. |
| How does the program restart? | As after a restore of the managers: nothing is admitted until the cut | An ordinary deploy beside the fenced version. That would serve what it has cached from the lost writes, and fail its writes where it should refuse them. |
| Does the log need a new key? | No, since the rollouts already hold the number and the cause | One would have made recovery wait for every manager to be upgraded, including a dead one. |
| A server is silent after the database restarts | Serve, and let that server check its mark when it returns | Stop. A failover often takes a server with it. The old rule took that for a loss, which was cheap only because it needed no operator. |
| Rows are put back in part | A statement trigger that rewrites the origin row for any writer but a store server | A checksum of the rows, which only a scan could check |
| A shard goes back into a move | Allow it, and hold the keys that are due to leave until they have moved | Refuse that too. A majority that is lost during a `shard add` would then cost the whole shard, though its survivor lacks only the last writes. |
| May another shard replay while one is stopped? | Yes. Nobody can see the loss yet, and the operator may still undo it. | Ask every PostgreSQL shard before each replay, as before. One slow database then refused all replays. |

Serving past a silent server gave up something. A machine that goes back to a snapshot together with its server's disk had been caught by the old rule,
and now had no witness. So the leading manager remembers each shard's mark, which it reads every second anyway.

The first version still wrote to a table that was half loaded: it accepted the lineage of rows that had no map yet, and stored its verdicts on writes.
That collided with the operator's inserts, and could hide the restore. An empty shard now takes no write, and one that lacks its own rows is stopped.

## What it costs

Each command refuses requests for about one lease, in the whole program. A shard that has missed a whole `shard add` is refused, where it used to
repeat the move. A lone shard no longer keeps its answers.

## The simulation

The store's simulation now gives each machine a version that follows the floor, settles a quarter of the keyed requests up to 20 s late, and no longer
excuses a write that is applied twice across a loss. It has two more episodes: a giver that goes back within a move, and two shards that lose their
majorities at once. It found that a waiting `shard add` failed while a giver was stopped, and now that waits.

Of the 14 default seeds, 5 show a false answer if `Settle` carries no version, and 5 if a generation trims nothing. None fails if a giver that went back
serves the keys that are due to leave, which only the shard's own tests catch. 200 seeds showed no wrong answer and no lost write. In three of them a command
failed: once that `shard add`, and twice a restore after another file's had ended, where the simulated operator did not empty the servers as the manual asks.

The case `postgres-rollback-loses-write` put rows back and went on without a command. Its scenario is `TestACachedRecordNeverWinsAfterPostgresWentBack` and the
audit's `TestPostgresRowsArePutBack`, which now resume the shard first.
