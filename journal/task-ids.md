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
- A method whose process dies may or may not have committed, so its numbers stay taken. A model that tested this killed a method inside its transaction, and the task's second call then got number 1, where a later run gives 0.
  A message before each commit would only narrow that window. A program that repeats a call after `ErrUnknown` has accepted that it may run twice.
- A task that first ran under v0.8.0 gave random IDs, which nothing can repeat.

## A retry that goes on where the last attempt stopped

A model that tested this wrote a task that pays four equal instalments. Each is `Atomically { paid++; Send(refund) }`, and the first attempt fails after two. The retry sends the other two, and they get the IDs of the first two.
With random IDs that program was right, and now its bank drops two refunds. That is the price of this rule.

It cannot be told from a task that runs `Atomically { tries++; Send(refund) }` and then fails, whose retry means the same refund. Both make the same calls, and write the same values. One needs a new ID, and the other the old one.

| Rule | It is wrong for |
| --- | --- |
| A retry gives new IDs, and only a restore repeats them | Every retry that repeats its sends, which is the plain use of `Retries` |
| Count in the store the sends that commit beside a write, as the tester proposed | The second program. It also misses instalments whose progress is written after the `Send`, or in another database, and needs rows that last as long as the parent. |
| Equal arguments from one sender are the same task | The first program, until its argument has the instalment's number |

The last was kept at first, as a contract. But a program that broke it lost work silently, and only after a fault.

## The program names equal tasks

Since the two programs make the same calls, the runtime must be told. `Send` takes `placewell.Named`, which becomes part of the ID. The question was when to demand it.

| Option | Why it lost or won |
| --- | --- |
| Refuse only in a retry | No test of the first attempt shows it, and the first fault then leaves a task that cannot finish |
| Refuse only if the sender has `Retries` | An operator's `task retry` goes on in just the same way, and is routine after a bad release |
| Refuse in `TaskID`, so that a program which never calls it need not change | It can only panic. The tasks are stored by then, and no deploy can give them an ID |
| An option of the sender that says "each attempt begins again" | It is one word to add, and so is added without thought. It gives a retry that goes on no way to be right |
| Let the name replace the argument in the ID | One name for all the items of a loop would then give them one ID |
| Demand a name for every send that a failed attempt can leave behind | It was built first. It broke every chain of tasks, and an ordinary booking program in four places, all of which were right and gained nothing |
| **Kept:** refuse the second equal task of one attempt | |

The instalments are refused at the second, in any run without a fault, so that program never ships. A program that passes has at most one such task in a whole run, so an equal one in a retry is that task again.
The one exception is a program that uses failing as its loop, and sends one equal task in each attempt. By the rule, those are one task, and it needs `Named` to say otherwise.

The attempt's tally decides, so a method in another process is refused in the same way, at no further cost. The transaction of an atomic task leaves nothing behind, so its equal tasks are numbered.
A goroutine that outlives a remote call cannot reach the tally, so it must name what it sends. Builds of v0.8.0 run as before.

`TestEqualTasksThatAnAttemptMayLeaveBehindNeedNames` replaces the half of `TestARetryThatGoesOnMustNameEachTasksWork` that asserted the shared IDs. The other tests of equal tasks now give names, with the same counts,
and `TestAnAtomicTaskNumbersItsEqualTasks` has the numbers.
