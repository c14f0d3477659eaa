# Schema changes

**Superseded** by [one form for a record](one-form.md), except for the choice about breaking changes. Builds of v0.6.0 still follow the rest.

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

## A schema that returns

An outside check removed a field, let the window close, and added the field again. Versions 1 and 3 share a fingerprint, so version 2 took
version 3's form for the old one and dropped it. The mirror image is more common and lost data too: add a field, then remove it, and the
removing version drops the field at its first write, while the version that uses it still runs.

| option | result |
| --- | --- |
| Never drop a form | Not built. A removed field would never be erased |
| Refuse every schema that returns | Not built. It would break the plain removal of a field that was added |
| The catalog gives a returning schema a new id | Not built. Records would be unreadable without the catalog that named them, as after a restore |
| Decide from the record alone, by the order of its forms | Not built. A removal and the rollback of an addition look alike there, and only one may erase |
| The policy lists the forms to keep | Loses a field at seed 97 of the model, where blue's policy is older than green's deploy |
| The same, and green stamps its records while blue writes (kept) | The stamp is a stale form to older builds, so the record's format stays. A table with no reversal has none |

A repeated removal cannot be told from a late rollback, as both deploy the same declaration. I count it as a rollback: to keep a field
too long does less harm than to erase one.

The model (`TestNoFieldIsLostOverRandomChainsOfSchemas`) draws from four schemas, so that they return often, and gives each write any policy
that its version ever had. It found more than the report did. Each row adds to the one above, unless it says otherwise.

| design | chains with a wrong value |
| --- | --- |
| Keep and stamp, and read from the first current form that is known, which is the nearest to the writer's | 368 of 3,000 |
| Refresh the forms in between before converting down, and write the form that a reader would reach by the shortest way | 104 of 3,000 |
| Read by the fewest conversions, and refuse some indirect returns | 24 of 3,000 |
| Refuse more of them; the model's own mistakes are corrected | 88 of 40,000 |
| Back to the first current form, with the refresh, and refuse every indirect return (kept) | 0 of 40,000 |

The refresh mends a loss that needs no returning schema. With three forms, a record of the first went down from the third through a second that it
had never had, and lost the fields that the third lacks.

Counting conversions was my wrong guess. A record with the forms `[N, NE]` and a reader of `[NE, NPE, N]` need opposite answers according to which
of the two declarations came first, and the record does not say. So such a pair is refused, and `state.Number` is the way out.

One loss is left to the program. While the first version's window is open, the second writes the first's form through its own `down`. If that
ignores `previous`, it resets the field for the third version too. A spare copy of the form would only postpone that until the conversion is deleted.

## Leads that are left

- A sweep by a build of v0.5.0 leaves a record's base behind, as a run of its code on such a record showed. No read is changed, because the base is tied to
  the bytes of its form. But the copy holds any removed field until a later library changes the record, or until a `Put` or `Delete`.
- The model never writes a value twice. With values from 0 to 2, 6 of 16,000 chains fail, and the same ones at a084c0c. I read two of them. In one, a later
  build's `up` ignores `previous` where the writer's did not, so the record has no base. In the other, two builds reach the same forms in different orders,
  and an update that changes nothing leaves a form that the other order would have rewritten. Neither has been shown on a cluster.

## What CBOR would lose

Reading the library's source showed what a type check has to refuse: it obeys `json:"-"`, drops unexported fields, and uses a
`MarshalBinary` promoted from an embedded `time.Time` for the whole struct. It writes times as RFC 3339, which has no seconds in an offset,
so a date in Paris in 1900 would move by 21 s. Such a write fails.

I missed that it also obeys `omitzero`, and asks the type's `IsZero`: an outside check lost the currency of a zero amount. Empty slices under
`omitempty`, -0 and pointers to the zero time were of the same kind. No option turns the tags off.

| option | result |
| --- | --- |
| Refuse the tags, or fail a write that does not read back | Not built. Types are shared with JSON, and a zero amount is a fair value |
| Encode a copy of the type without tags, made by reflection | Not built. Reflection cannot make a recursive type |
| Encode the structure here, and let the library decode (kept) | The same bytes wherever the library lost nothing, by a property test, so older builds read them. An update of an integer took 2.6 µs and 12 allocations, before and after |

400,000 random types and values read back equal. A type with its own methods is not compared field by field, since it may hold a cache. It is
read back, and must then marshal alike.

## An error after an unknown write

One page said that an unknown write makes its request `unknown`, and the code did so only for a status of 500 or above. A handler that maps every
error to 409 was therefore `done`, and its client would book again. Making every such request `unknown` would fail those that cope, such as a page that goes
without an optional call. So an error gives way and a success stands. The 4xx of an unkeyed read stands too: a lookup that cancels its other calls when one
finds nothing would otherwise fail with no fault. Calls and writes follow one rule, since a lost call may hold a write.
