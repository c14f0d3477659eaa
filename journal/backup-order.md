# The order of the shards in a restore

**The problem.** A restore keeps each shard's commits up to one instant. Instants follow causes, so related writes keep their order. Two requests of one client that
have nothing else in common keep theirs only if the shards' clocks agree. Three fixes had narrowed that: to follow the fastest shard, to pause for 3 s after a step, and to have the
managers relay the time. [The argument](bugs/restore-reorders-requests.md) that was left says that one side of a cut must wait, or the backup must give up the instants between the two writes.

**The choice.** It gives them up. No request waits, and an instant is offered only with evidence that the shards passed it together.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A barrier each second, at which every shard holds its answers until all have logged a marker | It is exact and needs no clocks. But it holds requests every second, for up to 20 ms while any shard is slow or down, and a booking's p99 is the main figure. Only whole seconds could be restored, and none while a shard is down. |
| The same markers with no hold, counted only if no answer left between them | That needs two trips across the store to beat one commit. I expect it to fail most seconds under load. |
| Each shard notes that it has heard all the others lately | A shard that is down is heard by nobody, so no instant of an outage could be restored. And "heard" is not "agreed": an answer over a slow link, or one from before a step, proves nothing. |
| Each pair of leaders vouches for each other | A deposed leader still answers, and a stale "we agree" outlives the other side's step. Each needed a rule of its own. |
| **A common timescale** | |

## The design

A *timescale* is a line on one server's monotonic clock, with a random name. It is never set: a server that needs another time begins another. So a reading stays true whatever happens
to its server afterwards, and steps, elections and deposed leaders need no rules. A leader's timescale follows its instants, and any other server's follows its host's clock.

Each leader reads every store server's timescale once a second. A row of the shard lists those that its instants agree with, and changes in the very commit that disagrees.
The row is in the log, so a new leader ships the evidence with the commits. The shipper puts an empty object for each change, so a listing still says which instants can be restored.
An instant is offered if one timescale is listed for every shard's last commit before it and first commit after it.

A change can be dated back. A timescale counts only after two readings 200 ms apart, and then proves the leader's commits since its own timescale began. One that drifts or falls silent
is struck back to its last good reading. Two readings that agree prove up to a minute between them.

**Instants that are ahead.** After a clock was set forward and back, instants stood still but for 1 µs a commit, so the shards had no order at all until the time of day caught up. Under the new rule the backup would have offered nothing
for that long. They now run at half speed from the highest that any shard has seen. At full speed `--at` would be wrong for ever.

## What it proves, and what it cannot

A round trip bounds another clock and does not give it. So the order is known to within the tolerances, which are 5 ms for each of two shards, plus the round trip, which must be under 50 ms.
Between readings it assumes that rates are steady. The last second of a leader that dies has no later reading to check that.
No design without waits can do better than a round trip: two writes that are closer look the same to every server in either order. With clocks that agree, the dating is untouched and the order is as exact as they are.

`--accept-reordering` exists because the rule could otherwise lose confirmed data. If the shards are cut apart for an hour and the store is then lost, that hour is in the target, with its transactions whole.

## Measured

On real processes, with two shards of three hosts, one client wrote numbered records through three nodes in turn. The second shard's clocks were set forward by 2 s. Then the shards were cut apart, and from the managers,
for 12 s while those clocks were set forward six more times. Then they were set back by 8 s. Of 14 instants at the ends and in the middle of the offered periods, none lacked an earlier write. Of 16 refused ones,
restored with `--accept-reordering`, 7 did. The slowest write took 0.26 s, where a step used to hold all writes for 3 s.

A model that tested this saw no instant withheld through killed and paused leaders, an upgrade, or 64 busy loops on the servers' four cores. It saw 36 ms withheld once, at a rolling restart.
A leader that is replaced before its second reading proves nothing. I did not confirm that as the cause there, but it withheld about a second when each shard had three leaders within that second.

It costs each leader one more call a second to each store server, and each batch one more row to read. I did not time that.

## Offering only quiet instants

One exact rule needs no wait. An instant is offered only if no shard's last commit before it lies within the uncertainty of another's first commit after it.
It was tried on the commits of the simulation, for 60 s with a round trip of 8 ms and one shard's clocks 4 ms ahead, so the uncertainty was 18 ms. The present rule left 2 ms of disorder in each run, and this one left none.

| Commits a second on each shard | Instants offered with two shards | Longest gap | With three | Longest gap |
| --- | --- | --- | --- | --- |
| 10 | 98% | 30 ms | 93% | 58 ms |
| 125 | 9% | 0.9 s | 1.2% | 5.1 s |
| 500 | none | the whole run | none | the whole run |

A busy store would have no instant to restore, so it was not kept. To make the quiet instants, a shard must hold its answers, which is the barrier above.

## Wrong guesses

- The first simulation let a new leader commit before it had asked for the time, and let each shard take another's time from whichever server answered last. It then offered too little. Both were faults of the model.
  The second did show that leaders must agree on a shard's time to within the tolerance, so a majority now ends the wait for a third clock only within 0.5 ms, in place of 5.
- I took the notes for as safe as the log. A model that tested this deleted one shard's notes, and the chain then looked like one of v0.8.0, so a refused instant was restored with three earlier writes missing.
  Every agreement is in the log too. A restore now checks those around its instant against the notes, and `backup verify` checks them all. A shard also checks each second that its last agreement and tenure are there,
  which costs two more requests to a bucket. `TestShardsThatAreCutApartOrderTheirCommits` and `TestAShardMakesUpForLostNotes` failed without that.
- `InAnyOrder` copied the chains but not their sources, so it changed nothing. `TestEveryInstantOfAContinuousBackupHasWholeTransactions` showed that.

## Replaced tests

| Test | Now |
| --- | --- |
| `TestShardsThatAreCutApartOrderTheirCommits`, an expected failure | It runs on real servers, and requires the refusal, the nearest instants and their records. |
| `TestCommitsKeepTheirOrderWhenAShardsClocksAreSetForward`, for the pause | `TestNoInstantIsOfferedAtWhichTheShardsOrderIsWrong`, which allows 10 ms of disorder where that allowed a minute. |
| The three tests of the managers' relay | The same, and `TestRandomFaultsOfClocksAndLinksReorderNoRestore`. |
| The helper `tablesAt` | It accepts any order, so the tests of whole transactions still read every instant that they did. |
| `TestAContinuousBackupRestoresATableTheStoreAndEverything` | It crashes all six store servers within a second, and then asked for the very next instant. In about one run of ten that lay 12 to 26 ms before a new leader's first commit, with no server left from before, and was refused. It now first waits for the backup to have an instant since the crashes. |
