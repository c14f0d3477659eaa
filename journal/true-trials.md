# Copies that harm nobody, and a report that is true

Testers, which are models, found fifteen bugs in [trying a release](trying-releases.md). In five a copy reached customers, in seven a wrong release passed as tried, in two a good one was dropped,
and in one the copies overloaded the fleet. Nearly all came from a guess that was then treated as a fact. The options below were weighed by reading, and only the chosen ones were built.

## What a module is given

A copy runs in the module values that serve clients, and those may cache what they read.

| Option | Why, or why not |
| --- | --- |
| Open the modules again for copies | It keeps all coverage. But it doubles memory, runs `open` twice, and does nothing for package-level caches |
| Stop a copy in its store, at any use of a key that it has written | The store cannot tell the program's reads from the runtime's, such as those of a second `Put` or of an index's upkeep |
| **Ask the store just before the program is given a value** | Chosen. It costs a copy one more round trip to its node for each read |

So a request that inserts a record and then updates it is not tried. Nor is one that asks for a counter's bounds and then takes from it: the present quantity less the request's own change may never have been the counter's value.

## When only the new copy needs such a value

The first version threw the sample away at any stop. A tester, which is a model, then showed that a release which charges twice stops its own copy, and so does one that hangs while it polls.

| Option | Why, or why not |
| --- | --- |
| Count each stop of the new copy alone as a difference | It drops a good release that reads back its write, or adds a counter's bounds to its answer |
| Let a copy see its write if that is just what the record now holds | Taken, since that value is committed. But it fails for a record with a time in it, and for a busy key |
| **Otherwise give a read the present value, and look only for a second change or a hang** | Chosen. It tells a read-back from a `Get` and a `Put` that charge again |

A good release that splits one write into two is still held up, until `write:TABLE.(twice)` is named. Its copies make the same calls as those of one that charges twice.
A wrong one still passes, with a remark, if its fault lies behind a listing of a table that it writes, the bounds of a counter that it changes, or a `Get` of its own write to a key that its request did not leave.
A copy that hangs after it was denied its own write is not counted, since it may be waiting for that write.

That rule at first dropped a release that only added a field, in a handler with a `Put` and then an `Update`. The old copies wrote the real record's bytes and went on, and the new one was stopped. The wrong guess was that a stop of one copy alone showed a call that the others had not made.

| Option | Why, or why not |
| --- | --- |
| Note each `Update` of a copy's own write, even where it is told that | The store knows an own write only by its bytes, so it misses a `Put` of what the record held already. Any such `Update` in the old version would also excuse a third write |
| **Count the program's writing calls for each record, and report only more of them** | Chosen. It costs a copy one more round trip to its node for each write, which was not measured |

An `Update` is now given the present value, as a `Get` is, and stops the copy only if it changes that. A release that writes a wrong value with the same calls, and reads it back, passes as not tried.

## What a write replaced

The undo used to begin with "absent", and was corrected if the request happened to learn better. Now a write is a gap until the store confirms it.
The first idea was to leave blind and deferred writes as gaps. That would have left nearly every `Atomic` route untried, since new records are deferred.
So a sampled request makes those writes conditionally, which costs it one or two more round trips to the store for each. That was not measured. Only requests that are drawn during a deploy pay it.

Each write names its transaction, so the undo also leaves out what was aborted. It used to guess that from a status of 400 or more.

## What counts as tried

The old copies must end as the request did, in status and in the tables that they write. Counting only such rounds would favour the old version, whose chance differences are filtered out while the new one's are not.
So a round that is thrown out still counts its noise. A sample of which a part cannot be compared is not tried, but a difference in its other parts still counts.

## Hangs

No time short of the route's timeout tells a cold cache from a hang. With the default of 30 s there is no time for four rounds, so one long hang counts as four, and the cut waits up to 45 s while a copy is overdue.
**A release that hangs is thus dropped after 33 s of copies,** as two runs on three nodes showed. By reading, it used to take under 10. The cut waits longer for a route that allows more, but a copy gets a minute at most, since its request took under 3 s.

A dead machine also loses copies, and a node cannot tell why. The manager can, so nodes tally lost and late copies apart from the fields, and it decides what they show.

## CPU

Nothing measures the CPU of one copy, but there are two upper bounds. A request computes for about as long as it takes at most, and a route cannot use more than all of the busiest machine's load.
The first suits cheap routes, and the second those that mostly wait or that run on a large fleet. A gateway uses whichever allows more. The fleet's total idle CPU would not do, since a module may run on one machine.

That starved a cheap route beside a job that kept one machine busy. Routes with no traffic now get no share, a machine counts as at least 10% idle, and as 50% once a difference has repeated.
Lifting the limit altogether at the first difference would let one chance difference on a costly route overload the fleet again.

## Builds of v0.9.0

Their library makes the old guesses and asks nothing before a read, so a node cannot make their copies safe. They are not tried, and `deploy` says so. A node takes no samples for a manager of v0.9.0, whose orders have no `Routes`.
