# Pairing machines, and weighing them

**Problem.** Twenty real machines at peak were a third idle on average, while the slowest had 7 to 17% idle and were stalled by their host. A booking waits for a core a
dozen times, so it meets them. And each machine spread its calls over 8 to 19 peers, so that no link was busy enough to [share packets](packets.md).
The two pull apart: fewer peers means fewer ways round a slow one.

**Options.**

- *A window of two peers,* with the old random subsets. It changed nothing, and it loads replicas unevenly.
- *The caller picks the less loaded of two.* It is quick, but a caller with 100 calls a second sees a queue only after joining it, and it uses every link.
- *A deterministic aperture with weights* (kept). The manager lays a shape's callers on a line, each as long as its demand, and the replicas on the same line, each as long as its
  weight. A caller's partners are those that it overlaps, which is one or two. Every replica gets just its share, over the fewest links.

**Three speeds of control.** Within milliseconds, a call leaves a partner that is backed up or has not answered a ping, for any other replica. Each second, an integral controller in the manager moves
the weights until the machines of a shape are equally busy. The same weights share out keys, by weighted rendezvous hashing, and below zero they make a gateway pass its own
requests on. Over tens of seconds [the planner](placement-speeds.md) puts the modules that cannot be shared out on fast machines.

The weights belong to the machine and not to the version, so green is paired and weighed before its first request. It is not ready until its partners' links are up.

**Wrong guesses.**

- The first run on real machines showed no gain from pairing. The manager compared orders without the new field, so no node had been sent it.
- A gain of 0.7 made the weights swing, and 0.5 does not. Calls from others are only a third to a half of a machine's work, and that part differs by shape.
- A slow reply used to mark a link as lagging for 20 times its wait. With two partners, one stall of the host then scattered a machine's calls for seconds, and the packets
  that this added caused the next stall. A busy caller then stayed away for about one wait, and twice as long each time that it found the same. The marks were [later removed](sick-machines.md#remembering-slow-replies-earned-nothing).
- Speeds were taken to be fixed. They differ by a factor of two, and also drift within seconds, so a figure measured once would not do.

**Result,** on the same 20 real machines, one run each. The later rows include the other work on [memory](warm-memory.md), commits and placement.

| | share of peak | steady booking p50 / p99, ms | mean CPU |
| --- | --- | --- | --- |
| a65e469 | 0.7 | 35 / 172 | |
| pairing, weights and packets | 0.8 | 36 / 74 | |
| a65e469 | 1 | 223 / 990 | 88% |
| with speeds in the planner | 1 | 50 / 133 | 73% |

Above about 70% busy, these hosts stall a machine for tens of milliseconds whatever it does, so balance alone cannot bring the tail to 50 ms at peak.

## What is left, and what did not help

The [final figures](runs/20-machines-old-and-new.txt) miss the goal by far. Samples of each machine's CPU, second by second through a rollout, showed these causes.

- **A new link took every burst for a stall.** Its mean of calls under way began at zero and needed 128 calls, so for 3 s after a cut calls left their partners, and packets rose by a
  quarter. The mean now starts from the first calls. In the next run packets rose by 7% for one second.
- **Nothing evens out shapes during a rollout.** The weights act within a shape, and the planner does not learn while green starts. In one run the machines went from a range of 60 to 84% to one of
  48 to 100%. A second controller across shapes is the next thing to build. Its gain could not be told from these hosts' noise in fewer than about ten runs.
- **The weights are lost when everything lags.** A call that leaves its partner picks the less loaded of two, with no weight. At peak on real machines most links lag at some time in each second.
  [Twice the threshold, with keys that stay with their owner](patches/steering-patient.patch), was no better: a rollout p99 of 155 and 99 ms on the rig against 166 and 93, and of 350 on real machines against 281.
- **The store's leader** reached its own host's quota at about 2.4 of 4 cores. In the seconds when it was not stalled, a booking's p50 was 36 ms and not 65. One shard for these 20 machines is too few.
- **Blue's exit** takes a tenth of each machine for about 10 s. Refilling the reserve at 4% and not 20% (`freshShare`) gave 603 ms against 640 and 667, which is within the noise, so it was not kept.
- **Fetching the binary** at 4 MiB/s made the slowest three seconds of a rollout on the rig. It is now 2 MiB/s, which was not compared on its own.
- **A budget of 8 ms against 4** for sharing packets gave 11.1 packets against 11.75 on the rig, and the same booking p99. It costs a quote 4 ms at the median. Each is one run.

## The exact rules

These are as of ff403fc.

| What | When | Effect |
| --- | --- | --- |
| Partners | Always | Each machine sends its calls for a shape to a few of its replicas, so that a few links are busy. A call goes elsewhere while its partner is backed up, or has lately left a call queued for 50 ms |
| Weights | Some machine of a shape is over 35% busy | Each second, calls and keys shift to the machines of that shape that report less CPU. One that gets no calls and is still over 60% busy passes some of its gateway's requests on |
| Fewer acknowledgements | A link between hosts has carried 32 messages. Linux only | Acknowledgements travel with data. Such a link uses Reno if the host's default is BBR |
| Shared packets | The fleet is 35 to 75% busy, and in full above that | A request's messages may wait for 8 ms in all, and each for at most 3 ms or two round trips. A route with more than about five messages is never delayed |
| A second choice | The process drawn by weight has two or more of the caller's calls of that route under way | The call goes to another planned shape, if that has fewer for its weight |
| Rounds | A node or process has over 1,000 socket reads a second and needs at most about a quarter of its host's cores, and those have been over 85% busy for about 2 s. Linux only, and never on a single core | It looks at its sockets every 0.4 to 1 ms, not at each message, and lowers `GOMAXPROCS` to what it needs. For Larkspur that raises the best rate by about 9%, and a booking's median at that rate by 1 to 7 ms. If it slows clients that wait for each answer, it stops for 10 s |
