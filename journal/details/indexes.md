# Indexes: the details

The manual had these passages until `70957438`, and now gives only what a user must know of them. They are not kept up to date.

## Speed

These are times inside the program, for one operation at a time, with one shard of three replicas. The whole cluster had 8 cores of a shared host.

| p50 and p99, in ms | 2,000 records | 1,000,000 records |
| --- | --- | --- |
| A page of 20 | 3.6, 4.3 | 3.5, 9.1 |
| `Insert` outside a transaction, without an index | 0.6, 1.8 | 0.7, 1.9 |
| The same, with one | 4.0, 6.6 | 4.0, 6.8 |
| `Update` of another field, without an index | 0.5, 1.8 | 1.1, 2.6 |
| The same, with one, in a process that has not seen the record | 2.1, 3.4 | 2.2, 7.6 |

Beside 128 writers that never rest, a page of the larger table took 7.1 and 21 ms. Filling its index took 31 and 41 s in two runs.
To measure, run `go -C e2e test -v -tags scenarios ./scenario -run SpeedOfAnIndex -index-records 1000000`.
