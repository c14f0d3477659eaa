# Tasks: the details

The manual had these passages until `c0075c3a`, and now gives only what a user must know of them. They are not kept up to date.

## IDs

`placewell.TaskID(ctx)` is the same in every attempt at a task, also after an operator's retry or a restore. Give it to an outside system as its
idempotency key. It is also the `request_id` in the logs, and `placewell why` takes it.
`placewell.TaskAttempt(ctx)` counts from 1. Both work in the methods that a task calls.

| The task was sent by | Its ID |
| --- | --- |
| Another task, or a method that one called | Follows from the sender's ID, the kind, the argument and the name |
| A schedule | Follows from the kind and the time |
| A request or a job | Is random |

So a task that runs again, on any version, and sends the same task as before, gives that the same ID as before. The second one still runs, and the outside
system recognises it. The order of the sends does not matter, nor which goroutines and modules make them.

A retry may repeat its work, or go on where the last attempt stopped, and only your program knows which. **So a task that sends several with equal arguments must name them:**

```go
err := Refund.Send(ctx, amount, placewell.Named(fmt.Sprint("instalment ", n)))
```

Give the same name for the same piece of work in every attempt, and leave `time.Now()` and random numbers out of the name and the argument.
`Send` fails if the attempt has already sent a task with the same argument and name, or may have, as after a commit that ended with `ErrUnknown`.
So a missing name shows in the first test. A goroutine that outlasts its method must name every task that it sends.

An `Atomic` task needs no names for what it sends in its transaction, since a failed attempt leaves nothing behind. Its equal tasks are numbered, and so get different IDs.

The time at which a task is due is no part of its ID. Nor is a field that is zero, so a new version may add one. A conversion to another type may change the IDs.

## After a restore

Once the store has gone back in time, by a restore or by any command with `--accept-data-loss`, a task in it may have
run already. So every task from before that command is *held* when it falls due. Tasks that are sent afterwards run as usual.
A schedule's task is held if its time came before the module served again.
An attempt that was under way counts as lost, even if it goes on to succeed, since its writes may have been undone.

    placewell task list office.Confirm --state held
    placewell task drop office.Confirm --state held --all   # or retry, to run only some
    placewell task resume                                   # all the others run, now or at their time

These commands cover every restored task that is due or was running, even while `status` still counts it as such. `retry` gives an error for those that were running, until their attempts count as lost.
They also cover a schedule's task that its module has yet to send again. Until the module serves, that is listed with no argument, and `retry` gives an error for it.

## Speed

This benchmark keeps ten million tasks waiting on one shard of three replicas, while 5,000 more are sent and fall due each second. The whole
cluster ran on 8 cores of a virtual AMD EPYC host, at commit `3efd1e2d`. In the slower of two runs, half of the tasks started within 97 ms of their time, 99% within 235 ms,
and all within 0.3 s. A task cost the shard's leader 260 µs of CPU in all, each follower 115 µs, and the machine 160 µs.

    go -C e2e test -tags scenarios ./scenario -run '^$' -bench Tasks -benchtime 1x -timeout 30m -tasks.waiting 10000000 -tasks.seconds 60
