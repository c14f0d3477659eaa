# Revisions after lost history

## The problem

An outside check stopped one replica, let machine X update a key, wiped the other two replicas and ran `recover`. The
survivor's counter was behind, so it gave Y's next write the revision that X had cached. X's next update was conditional on
that revision, won, and erased Y's field. `TestNoWriteIsLostAfterTheStoreRecovers` shows it on real processes at a65e469:
a counter of 1 is incremented to 21. The same happened after a second recovery from one disk, after PostgreSQL failed over to a
standby that lagged, after a dump was loaded, and when a move's grant was lost and repeated.

## Options

Only the last was built. I rejected the others by argument.

| option | why not |
| --- | --- |
| Jump by the Raft era, or to the wall clock | Two recoveries from one state pick the same era. PostgreSQL has none. A clock can be set back, and a shard that was restored before is ahead of it |
| Make cached writes conditional on content, as guesses are | A hash of the old value on both sides of every write. Programs built with a65e469 would stay exposed, as would the ledger and job claims |
| Random 63-bit revisions | Safer still, but revisions stop rising. The cache in released programs orders reads by revision, and alarms need rising ids, so the head row would need a new format |
| **Skip a random distance whenever the counter is inherited** | |

A shard cannot tell that it has gone back, so the rule does not ask. It skips in each term, after each start of the database,
and after a load raised the counter. The distance is a hash of the engine's clock name, so package `shard` stays pure and
simulations replay. A skip takes at most 2^-20 of the revisions that are left, so they never run out. No format changed, and old
programs are protected too. The cost is that revisions, and the ids of alarms and tails, take 7 bytes in place of 3 or 4.

## What else was looked at

| thing | finding |
| --- | --- |
| The table's cache | It ignored a lower revision as a late read, and so would have kept a lost record and lost a round on each update. One that is over 2^24 behind now replaces it |
| Forms inside a record | They hold no revision |
| Guesses | They include a digest of the value |
| Sessions | Client ids are random for each start. A verdict is lost only together with its write, so sending that again applies it once |
| Ages | A shard's time goes back with it, so an age stays at most the true one |
| Ledger claims | A request that claimed before a backup and ended after the restore stored `done` for lost writes. A restore now renumbers records that have a lifetime, and an answer no longer follows its claim to a new revision |

## Rows that are put back into a running database

The skip still rested on noticing. I first assumed that PostgreSQL's start time changes whenever its rows go back, and then that the
table's file number does. `DELETE` followed by `INSERT` changes neither, and an outside check lost a write that way.

| option | why not |
| --- | --- |
| Another sign, such as the head row's `xmin` | One more way of noticing, which the next kind of restore defeats |
| The server remembers its last commit | Two servers share a database, and the other may have made the lost commits |
| A random skip in every batch | At 1,000 batches a second a skip can be only about 2^24, so one stale write in 16 million would win |
| Random revisions | They stop rising, as above |
| **The counter keeps pace with the clock** | |

Each 50 µs has a block of 8,192 revisions. Old rows bring back an old counter with its old reading, so the next batch lands in the block of the present
moment. No format changed. What is left: if the database's clock goes back too with no restart, as when a virtual machine's memory is restored, a
stale write wins when the same key is written again in the very same 50 µs.
