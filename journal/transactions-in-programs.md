# A transaction that travels through calls

**The problem.** A booking writes in three modules. Written plainly, ten kills left 51 of 10,500 half done. Written correctly, it took 293 lines of
home-made protocol, which is now `examples/settle`. This entry covers the program's and the gateway's side. All figures are single runs on a shared host.

## Decisions

**The gateway commits a keyed request, and the process commits any other.** The process could write the decision too, which would save a hop. But then a gateway
that has lost its process must ask the store what happened. With one committer it knows: whatever it has not committed is aborted. This was not built both ways.
It is [superseded](booking-cost.md): the process now usually sends the commit.

**The claim carries the answer `aborted`.** Only the write that decides the transaction may replace the claim, so a claim that outlasts its transaction needs no
further write. Two things follow, and each has a test.

- Releasing a key must go through the decision too. Otherwise a paused gateway could free a key whose retry had been told `aborted`. A late copy of that retry would
  then run, beside the client's new key.
- A store that loses writes trims the answer off the claim, like any other. The retry is then told `unknown`, which is right, since the commit may be among the lost writes.

**`aborted` is an outcome of its own.** `failed` means that the request ran in part and has stopped. After a crash, some of its calls may still be running, so that would be
untrue, and `unknown` would hide that nothing was written. A retryable abort has status 409, because the Go client of v0.6.0 takes a 500 with a strange outcome for a
proxy's, and retries it for a minute. The judge and the metrics count it as `failed`.

**`Take` and `Insert` wait, and `TakeOrAbort` does not.** The first sketch had them all return at once. Then `errors.Is(err, ErrExists)` would work outside a transaction
and never inside one, and a result that nobody reads would pass every linter. An `Insert` that comes last still overlaps the takes.

**After a failure the body goes on, and after a conflict it does not.** If later operations returned an earlier `TakeOrAbort`'s shortage, a handler could blame the wrong
counter, depending on timing and placement. So only `Flush` and `Atomically` report it, and only for their own work. The benchmark's first program answered a full sailing with a 200,
and was rightly told `aborted`.

**A body's use of the outer context is refused.** It would miss the transaction without a sign. The first check went by goroutine, and [missed the others](bugs/goroutine-misses-its-transaction.md).

## A hot record collapsed

One record, held for about 14 ms by each transaction, was offered 200 requests a second for 30 s.

| | committed | aborted | CPU for a request, ms |
| --- | --- | --- | --- |
| as first built | 213 | 5,716 | 185 |
| a wait for a lock ends after 3 s | 1,221 | 4,708 | 32 |
| and counts as a queue for admission | 2,478 | 0; the rest were refused | 8 |

The oldest waiter goes first, so every turn went to a transaction whose 5 s were nearly over. The limit stays beside admission, since a hot key that is a small part of its route may not show there.

## Speed, and the goals that are missed

`bench/booking` gives all of a system four cores. PostgreSQL made 4,606 bookings a second at 650 µs of CPU each. Placewell first made 3,993 at 950 µs. Parts of the program were then left out:

| | CPU, µs | a second, at a p99 under 200 ms |
| --- | --- | --- |
| an Atomic route that writes nothing: the claim and the commit | 250 | 12,650 |
| with three holds and an insert | 620 | 5,000 |
| with the outbox and the confirmation too | 830 | 4,400 |

That first run's final check failed, because of the 200 for a full sailing. In a later one the disk's syncs took ten times as long. PostgreSQL then carried at most 1,690 a second, and
Placewell 3,300 within the goal, after 66 failures in its warm-up, whose cause was not recorded.

On the fast disk, twice PostgreSQL would need about 360 µs in all. Over half of the CPU is the store's. Growing each write's stack at once took stack growth from 3.1% of the whole to 0.9%.
Writes that ride in the commit would save most of the locks on one shard, and almost none on 36. A handler could then not answer a shortage itself. They were not built.

Larkspur ran on the rig with a round trip of 1.6 ms, at 133 requests a second on two cores, and with room for the whole program in one process:

| | booking p50, ms | p99 | packets for a request | failed |
| --- | --- | --- | --- | --- |
| `larkspur.json` | 23.6 | 34.9 | 9.9 | 0 |
| `larkspur-atomic.json` | 25.6 | 35.4 | 9.5 | 0 |

A plain route overlaps its claim and its answer with the hops to and from its process, and an Atomic one does not. That is the likely cause, and was not isolated.
A booking has three writes in series only if no remote call comes between its writes. With Larkspur's own memory the two runs got different layouts, so they could not be compared. Peak load was not run.
The workload's capacity is given to and never taken from, since a million sailings would first have to be stocked.

## Checks

`TestNoBookingIsHalfDoneThroughFaultsANewShardAndARollout` passed twice on both engines, with about 16,800 bookings in all. Each learned its outcome within 12 s, through pauses of 7 s.
`faults-short.json` passed with its routes made atomic. With the gateway's abort sabotaged to apply the writes, the trial reported 26 violations.
The authors of the code, who are models, wrote these checks.
