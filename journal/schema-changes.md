# Schema changes

**Problem.** Blue's 2-second requests outlive the cut and meet what green wrote, and a rollback meets all of it.

## Breaking changes: refuse blue, or make green wait

With no conversion back, someone must lose. Both ways were built and run with Larkspur's peak mix on 8 machines, at
`--memory-scale 0.05`, with a breaking rollout at 5 s. The host was busy (load average 75 to 110), which inflates every p99.
The loser is `patches/breaking-green-waits.patch`, on commit 8598407.

| | blue is refused (kept) | green's writes wait for blue to go |
| --- | --- | --- |
| 2,000 requests/s, two seeds: not done, of 84,000 | 19, 23 | 0, 0 |
| booking p99 from the command to blue's exit | 184, 264 ms | 2,374, 2,269 ms |
| 1,000 requests/s, one machine paused from 5 s before the cut: bookings not done, of 14,074 | 5 | 1,919 |
| the same, all routes | 802 | 3,734 |

Waiting is better than I expected when nothing goes wrong: no request fails. But it stops every write in the fleet until the slowest
blue request ends, and one silent machine stretches that to 17 s, past the clients' patience. (Most of the 802 were on routes that
write nothing, so they are the pause and not the change.) Refusing cost about a quarter of the 80 or so long requests in flight. The 60% that was expected on paper
is probably the figure at the full rate, at which more keys are rewritten within 2 s. Those requests have run in part, and are told so.

## Convertible changes

- **Both forms, or only the old one until the window closes?** Only the old is simpler, but any write that uses a new field must then be
  refused for an hour, which is the reason for most changes. Both forms cost 0.6 µs an update. The other way was not built.
- **A flag, not a revision, on each form.** The writer does not know its revision until the store answers, and all that a reader asks is whether
  a form came from the last write. The record counts its current forms, and the stale ones follow.
- **The way down merges too.** With only `Up(old, previous)`, a field that the new schema removes is lost to blue at green's first write.
- **Forms in between are written.** If version 3 wrote forms 3 and 1 only, then after blue's update the way up would pass through a form 2
  with no previous value, and reset the fields that it introduced.
- **The policy only saves work.** With none, a process writes every form that it can. The catalog tracks the least sets of current forms that
  a record may have, so a late or missing policy cannot make a record unreadable, and the manager need not wait for it to arrive. A seeded model
  gives writers any policy that they ever had; a catalog that forgets that the window has closed fails it at seed 6.
- **A mistake.** The first sweep skipped records that already had the new form. Those written during the window would have kept the old one for
  ever, once no build recognised it. Found by reading, not by a test.

One trial ran Larkspur at 2,000 requests/s through b2, b3 (both convertible), back to b2, back to b1, b4 (convertible) and b5 (breaking). Of 380,284
requests none failed until b5, and 28 then; all 54,111 records read back exact. No trial has run for the hour that closes a rollback window:
that path is covered by `statetest` and the catalog's tests only.

## What CBOR would lose

Reading the library's source showed what a type check has to refuse: it obeys `json:"-"`, drops unexported fields, and uses a
`MarshalBinary` promoted from an embedded `time.Time` for the whole struct. Its default `omitempty` is by the encoded value, so it
is set to go by the Go value. It writes times as RFC 3339, which has no seconds in an offset, so a date in Paris in 1900
would move by 21 s. A value with a time in it is therefore read back and compared before it is written.
