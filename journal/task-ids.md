# The ID of a task that another task sends

## The problem

A task's ID is meant to be an outside system's idempotency key. A task that ran again [gave its children new IDs](bugs/restored-task-gives-child-new-id.md), so their work was done twice.
The ID must be the same when the same task is sent again, and two different tasks must never share one, since the outside system would then drop the second.

A hash of the parent's ID, the kind and the argument nearly does that. What it misses is two equal sends, such as two refunds of 10 euros for one booking. Those need a number.
Equal tasks are interchangeable, so it does not matter which gets which. But one attempt's sends can be made in several processes at once, and the placement may differ between the attempts.

## Options for the number

Only the last was built. The costs of the others are counts of writes, and not measurements.

| Option | Why it lost or won |
| --- | --- |
| No number | Equal tasks share an ID, and one refund is never paid. |
| Count all sends in order | A loop over a map, parallel goroutines, or a version that sends one more task first, gives one task's ID to another. |
| Add the path of calls to the hash | Parallel calls of one method need their arguments in the path too. A time in such an argument, or a version that moves the `Send`, then changes the ID. |
| Carry the counts in calls and replies | Two parallel remote calls both give out the same number. |
| Count in the store, outside the transaction | It doubles the writes of each send, and needs rows that expire. A transaction that aborts and is tried again leaves a gap, which changes the IDs. |
| Count in the store, in the transaction | It is exact, but takes up to half of a transaction's 100 keys, and turns one write into four for a plain send. |
| Count in the attempt's process, and let remote methods ask | It is exact, and the store does nothing more. |

A remote call of a task is now a stream. A method that sends a task asks for its number on that stream, and its caller, which is waiting anyway, answers or passes the question on.
That costs a round trip for each process between the send and the attempt, and the attempt keeps a count in memory for each distinct task that it has sent. Requests make their calls as before.

A send that fails gives its number back, and so does a transaction that is known not to have committed. A plain send does so even if its outcome is unknown. If the program sends the task again, it means the same one.
If it goes on to an equal task instead, the outside system sees one task, which the unknown outcome allowed. A transaction whose commit is unknown keeps its numbers, since its other writes may stand.

## The argument

The first guess was to hash the stored bytes, whose maps are sorted. But those bytes change when a build adds a field, and a type's own methods may write a map in any order, or encrypt with a new nonce.
So the hash takes a canonical form. It leaves out fields that are zero and the zones of times. A value whose marshalling varies is described by the fields of the copy that it reads back.

The time at which a task is due is left out, since `After` and `At(time.Now().Add(d))` give another in each attempt.

## What it cannot know

- An argument with `time.Now()` in it is another argument, and so is one whose type a new version has converted. Converting back to hash it was rejected: a lossy conversion would make different tasks equal.
- An attempt that skips the work that an earlier one did, and sends an equal argument for other work, makes the same calls as one that repeats it. The manual says that the argument must name the work.
- A goroutine that outlives a remote call has no stream. Refusing its sends would lose the work of correct programs, so it draws random IDs, which are never shared.
- A task that first ran under v0.8.0 gave random IDs, which nothing can repeat.
