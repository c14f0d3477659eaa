# Idle kinds of task

With 93 kinds of task and none stored, a shard's leader used a quarter of a core, and over one core after a burst. Each kind was polled twelve times a second, and counted by the leading
manager with six reads every 3 s. After a burst each of those reads also passed the deleted rows.

Longer pauses would have delayed the first task of a quiet kind, and still cost in proportion to the kinds. So a batch that stores a task now also sets a stamp. A process reads all
stamps at once, and its runners take their turns together so that they share that read. A runner polls only when its stamp has changed, or when the first task that it saw falls due. The stamps
are exact, so there is no slow poll behind them. They include the shard's slots and generation, since tasks also appear by a move or a restore.

| Step | The busiest store server, before any task | 30 s after 46,500 tasks |
| --- | --- | --- |
| Before, as the finder measured it on another day | 24 to 25% of a core | 110% |
| Runners use stamps | 4.6% | 14.8% |
| The manager skips the kinds that were empty | 2.1 and 2.5% | 6.9 and 8.0% |
| 128 stamps that are read by key | 2.3% | 2.8% |

Each figure is one run on a busy host. With one kind the finder measured 2.1 and 3.1%, which is an idle shard's own cost, so the goal of 1% cannot be seen in this measure.
The final code ran both side by side, once: 2.3 and 2.5% with 93 kinds, and 2.2 and 2.5% with one. So 92 more kinds cost about a thousandth of a core.

The first stamps had a row for each kind, and were scanned. A scan sorts every recent version of a row that is still in the engine's memory, which took over a millisecond after a burst.
Kinds now share 128 stamps, so a busy kind makes about one in 128 of the others poll as before. A busy kind pays one small row for each batch. Its throughput was not measured again.

The design was taken out once, because the simulation of tasks never ended with it. Runners shared a read through `sync.OnceValue`, and `synctest` does not advance its clock
while a goroutine waits on a mutex. They now wait on a channel.
