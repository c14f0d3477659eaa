# judge-takes-silence-for-health

**Found by** a model checking v0.5.0 from outside. These are the probes `crashy`, `unwatched`, `badhang`, `badhanglong` and `blamed`. Builds that crashed or hung stood, and a good one was rolled back when a machine lost the store.

**Cause.** The judge counted only finished requests, and excused by a list.

**Fix.** It accounts for every request after the cut; see [judging](../judging.md). All five probes pass.

**Cost.** A watch can last 50 s longer, and `deploy` can exit with 3.

**Test.** The kinds of build in `internal/manager/judge/judge_test.go`, and the audit's broken sites.
