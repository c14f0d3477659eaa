# What the fixes for correctness cost

Each bug's own file in [bugs](bugs) gives its cost in availability and in formats. This page holds the timings.

## The store

    go run ./internal/store/storeload -engine postgres -rate 2000 -duration 10s
    go run ./internal/store/storeload -rate 20000 -duration 10s

Before is a39b656 and after is 1cc1180. They ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. No operation failed.

| | p50, ms | p99, ms | CPU an operation, µs |
| --- | --- | --- | --- |
| PostgreSQL, before | 3.1, 3.2, 2.9 | 5.2, 5.0, 4.8 | 537, 540, 539 |
| PostgreSQL, after | 3.5, 3.7, 4.1 | 5.5, 5.8, 6.2 | 542, 546, 549 |
| Embedded, before | 2.6, 2.5, 2.5 | 5.3, 5.3, 5.2 | 129, 130, 127 |
| Embedded, after | 2.4, 2.4, 2.5 | 5.3, 5.2, 5.2 | 123, 122, 126 |

[Reading the standby's position](bugs/postgres-checkpoint-skips-standby.md) makes a write to PostgreSQL about 0.6 ms slower. The embedded engine shows no cost.
