# Scans and pacing in the store

All figures are from `storeload` on a 32-core host that other jobs kept at a load of 30 to 60.

## Scans

Programs and operators can now scan a table, and that must not slow requests. A page of 512 records takes up to 4 ms on a busy shard, since it goes through
every row that is [held in memory](store-speed.md#rows-that-never-reach-the-skip-list).

`-workload insert -rate 4000 -beside scan -duration 12s`, with the shard on two cores and its files in memory. Each figure is one run.

| | a write's p50, ms | p99 | records scanned a second |
| --- | --- | --- | --- |
| no scan | 1.8, 1.8, 1.9, 1.7, 1.7 | 4.0, 4.6, 6.9, 4.5, 5.4 | |
| one scan, unpaced | 2.3, 2.4 | 10.7, 8.5 | 83,000 |
| eight, unpaced | 11.7, 9.9 | 45, 39 | 203,000 |
| **kept:** one page at a time, resting nine times as long; one scan | 1.9, 1.9, 1.7, 1.7, 1.7 | 8.4, 9.0, 5.6, 5.7, 6.7 | 13,000 |
| the same with eight | 1.8, 1.8, 1.8 | 6.8, 8.9, 5.7 | 12,000 |

The server paces, because pacing in each client would not bound several together. Sweeps and the managers' reading of schemas list in the same way, so they
slow down too. The median is now untouched, and p99 is still about 2 ms higher on two cores. I guessed that a page's time went into its stable sort. A plain sort
changed nothing (14,400 and 15,500 records a second, against 13,500 and 15,800), and was not kept.

## Rests and bursts

The store rests in three kinds of background work, and lets a burst of eight batches go unspaced after a quiet spell. The aim was to delete whichever earns nothing.
[A patch](patches/store-pacing-switches.patch) on bc61fd1 switches each off. **Each earned something, so all stay.**

Runs in turn could not tell: at 20,000 writes a second on the shared disk, p99 was 8 to 26 ms with the rests and 16 to 22 without. So two shards ran at the
same moment, each on two cores with its load and with files in memory, and swapped cores in each round (`-rate 6000 -size 1000 -duration 25s`).

| rests switched off | p99 in ms with all rests, in four rounds | and without these |
| --- | --- | --- |
| all | 7.7, 8.4, 6.1, 7.1 | 13.8, 17.8, 15.5, 10.7 |
| Pebble's flushes and compactions | 6.9, 8.6, 7.2, 7.2 | 12.4, 11.1, 8.8, 8.3 |
| storing sealed rows | 8.2, 8.2, 6.5, 7.2 | 8.0, 8.6, 8.5, 7.7 |
| preparing log files | 8.8, 7.7, 5.5, 10.1 | 10.4, 6.9, 6.8, 10.3 |
| the last two together | 7.1, 6.3, 8.9, 7.5 | 11.3, 8.0, 85.9, 11.1 |

Either of the last two alone is within the noise, so they are the weakest. But without both, p99 was worse in every round. The rests cost about 5% more CPU.

Bursts were measured in turn, with reads beside the writes, and a first form of that patch. On the disk they made no difference, since a commit took longer than the spacing.

| a write's p50 in ms, files in memory | with bursts | without |
| --- | --- | --- |
| 300 writes a second | 0.6, 1.0, 1.0, 0.9 | 1.6, 1.6, 1.7, 1.7 |
| 5,000 | 1.9, 1.7, 1.8, 1.9 | 2.0, 2.1, 2.1, 2.2 |
