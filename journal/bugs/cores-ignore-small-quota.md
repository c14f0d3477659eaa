# A node claimed two cores under a quota of one

The default of `--cores` was `GOMAXPROCS`, which Go never sets below two for a quota. The node now reads its cgroup's quota. That is tested on imitated
files, and not in a real container.

Test: `TestTheLowestQuotaCounts`.
