# A restarted shard, its silent witnesses, and old disks

**Problem.** Old disks look just like present ones, so a shard that has restarted [asks the machines](bugs/old-disks-lose-writes-unnoticed.md) which commits they were told of.
v0.8.0 waited for a silent machine until an operator spoke. Among 600 machines, nearly every power cut leaves one that does not return, and containers return under new names.
Three outside checks showed [the shard down](bugs/shard-waits-for-dead-machine.md) for as long as they watched. The wait bought little, since a machine that has rebooted has forgotten what it knew, and was never waited for.

## No rule is free

Take a shard whose disks are copied just after the managers have logged its mark. A moment later its servers die, and the only machine that used it falls silent.
In one history it has committed nothing in between, and returns with its own disks. In the other it has confirmed a write to that machine, and returns with the copies. Its hosts reboot in both.
Every member that answers holds the same bytes in both. The first is an ordinary power cut, after which the shard must serve, so it serves in the second too.
The only way to tell them apart is to record each commit outside the shard before it is confirmed.

| option | what it gives up |
| --- | --- |
| Wait for the machine, or for an operator (v0.8.0) | Service after ordinary faults. It still misses the loss if that machine has rebooted |
| **Wait for one lease** | One alarm: disks that lack only the last second, whose only witnesses are paused or cut off, serve until one of those returns |
| Do not wait | The word of every machine that is slow to reconnect after the same fault |
| The managers log each commit's mark before it is confirmed | A round of the managers in every write, timed below. Their elections would stall every write, and one group would carry the writes of all shards |

The second was chosen. What it leaves is an assumption in docs/guarantees.md: **most of a group's disks keep what they have synced.** The product promises to survive the loss of a minority, and
a majority that loses synced writes is beyond that for any quorum system. Even the last option only moves the assumption, to the disks of the shard and the managers together.
The managers' marks and the live witnesses still stop nearly every such shard, since real snapshots are older than a second.

## The price of logging every commit

The design `marks` of [the floor](../bench/floor/README.md) sends each committed write on to one group of managers, which commits 32 bytes and answers the writer itself. That is the shortest path that the rule could have.
It took turns with the present design, five turns of 4 s each, with 20 machines at a tenth of peak. All ran on four cores of one virtual host, over loopback, and the host was busy with other work, at a load of about 90 on 32 cores.

    floor --index N --start T --store-hosts 3 --client-hosts 1 --shards 2 --rounds 5 --slice 4s \
        --designs "udp,chain,load=0.1 udp,chain,marks,load=0.1" HOST...    # 127.0.0.1, 24 times

| design | a booking's median, ms | p99 | p99 by turn | a quote's median, which makes no write |
| --- | --- | --- | --- | --- |
| The present one | 4.0 | 29 | 40, 14, 28, 28, 28 | 1.1 |
| With the managers' round | 6.8 | 46 | 32, 37, 81, 48, 41 | 1.1 |

So a booking's four writes took 2.8 ms more, and the traffic had a fifth more packets. The tails are too noisy on that host to say more than that four turns of five were worse.
Loopback has almost no delay. Between machines, each write would also cross the network two more times, which was not measured.

A model that tested this tried to refute it, and found two things.

- **The mark was not always recent.** With the managers cut off from a shard for 40 s, it confirmed 40 writes, and then served without them from old disks. The leader now asks the machines each second
  about the shards that it cannot reach, and logs their latest commit. `TestOldDisksDoNotServeAfterTheManagersWereCutOffFromTheShard` tests that. While the managers have no leader, the leases bound the gap.
- **If the hosts do not reboot,** each replica's [mark in memory](crash-marks.md) is ahead of its old disk, which proves the loss. That was not built. It would add a rule to the ballot, to catch only a loss that the managers'
  marks and every witness have missed, and the assumption would stand all the same. [It was built later](old-disks-and-old-majorities.md#the-hosts-are-witnesses), with no rule in the ballot.

## The bound

Ending the wait at each holder's lease was the prototype. It left three ways to wait longer, so the shard's own time in doubt is bounded as well.

- A node with a hung process renews its lease and never answers.
- A new leader of the managers takes every logged holder as leased afresh, so each election began the wait again. The server now says how long it has waited.
- A generation does the same to the holders.

With that bound, the witnesses are simply the nodes that have a lease or a connection. The roster no longer keeps a holder until every shard has been seen after its lease, and the list of machines plays no part.
That list was how [`placewell remove` could end the wait](bugs/shard-waits-for-dead-machine.md).

A leader that restarts while a zone is down would still have waited out the dead node's lease, though its follower knew that no ballot had taken place. The follower now says so. In ten such restarts on real processes,
writes returned within 0.4 to 2.2 s.

**A wrong guess.** The first draft had the follower compare eras. But an era is the last ballot of one *process*, so a restarted leader never has its follower's. The follower now vouches for a term,
and only as a follower, since a candidate has its ballot's term before it has that era.

## Restored managers

The short wait is safe only because the managers' mark is recent. After a restore or a recovery of the managers it may be weeks old, and they cannot list the machines that joined since.
So each mark is logged as stale, until the shard has been seen to serve. A shard that raises a doubt while its mark is stale waits for `shard vouch` or `shard resume`.
The prototype kept a witness that never answers for as long as a lease might last. That needed the roster's long memory, and did not cover a shard that returns later than the others.
A new or emptied shard raises no doubt, so a restore of everything needs no further command.

## Replaced tests

The tests that required a wait with no end now require one of about a lease, bounded on both sides. The two for restored managers now require the operator's word, whichever machines the backup lists.
`TestOldDisksDoNotServeOnceTheirOnlyWitnessHasDied` was expected to fail. `TestAWriteWithNoWitnessOutlastsARestartOnMostOfItsDisks` tests what is promised in its place.
