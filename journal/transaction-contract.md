# What a transaction covers

## The problem

Two known issues outlasted every fix, and each fix had added a check that guesses what the program meant.

1. A pool's worker does a body's work with some other context, and [its write outlives the abort](bugs/pool-still-outlives-abort.md).
2. A goroutine writes a value that it computed from another's older read, and [the commit lacks a change](bugs/checking-read-hides-shared-value.md).

They are now a contract: **an operation belongs to the transaction of the context that it is given, and a write stores the value that it is given.** A transaction of `database/sql` has the same one:
a statement on the `DB` is no part of the `Tx`, and an `UPDATE` stores its parameter.

## Why no rule can end them

The runtime sees calls, with their contexts, goroutines and values. It does not see memory. For each issue there is a right program and a wrong one that make the same calls, so a rule that refuses one refuses both.

**The first.** The body of request A fails, while a goroutine writes with a context that may commit by itself. In the right program, that write is the receipt of request B. In the wrong one, A handed it over through a channel.
Some context must let independent work commit, and whichever does can be given to a pool. So a rule can only change which context that is.

**The second.** The record is 0. One goroutine makes `Get` 0 and `Put` 1, and then another makes `Get` 1 and `Put` 1. In the right program, each raises the record to at least 1. In the wrong one, the second added 1 to the first's read.
Every read gave the latest write, and every write stored what it was given. Demanding `Update` does not help, since its function can ignore its argument.

## The rules that were built

A model that reviewed the known issues built the best rule for each. These figures are from its prototypes, which were not kept.

| Rule | It ends | What it refuses or misses |
| --- | --- | --- |
| A context that can outlast a request writes only through `state.Outside`, and `Atomically` borrows its context | The test of the first issue, in 499 fewer lines | Every job that writes, examples/settle, and the receipts that the manual advises. At least 26 tests fail. A pool that uses `state.Outside` still commits its charge. |
| No `Put` or `Delete` after a read and a change of the record, by any goroutine | The test of the second, in 27 fewer lines | Two calls in a row of a method that reads and writes. Six tests fail. Two `Update`s still commit the wrong sum. |

Each refuses correct programs, and still leaves a wrong one that commits. So neither was taken.

## What changed

- The checks that exist stay. They catch the common mistakes, and the manual now calls them that, and not a guarantee. No more will be added.
- The manual told a pool's worker to use `state.Outside` of the context of `open`. That is the first issue, by the manual's own advice. It now says to send the context with each piece of work, and shows how.
- The two expected failures are now `TestAnOperationBelongsToTheTransactionOfItsContext` and `TestAWriteStoresTheValueThatItIsGiven`. The first tries four contexts under a commit and an abort, in each layout.
  The second has the right and the wrong program above, side by side.
