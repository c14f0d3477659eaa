# A key was told `aborted`, and then `running`

- **Found by:** a model testing ordinary faults. A keyed request conflicted at its commit while the shard of its key was down for a second. Its retries were told `running` for 2.5 s.
  The same happened after [any abort](aborted-key-reads-as-running.md), if the retry's gateway had a slow clock.
- **Cause:** A gateway said `aborted` as soon as it knew that it would not commit. That was true, but only that gateway knew it. The store still had a pending transaction, and a shard's clock stands still while it is down.
  The earlier fix covered one of the ways of ending, and rested on wall clocks.
- **Fix:** One rule for every ending: a gateway says `aborted` only once the store has ended the transaction. If the store cannot do that in 10 s, the outcome is `unknown`, as it already was for `done` and `failed`. The abort then goes on behind the answer.
- **Another hole, found by reading:** After a conflict, the claim's own answer stands, and that was kept from the claim, and not from the request's end. With `--keep-answers 2s`, a key was `aborted` and then `running` with no fault at all.
  The claim is now kept 15 s longer.
- **Cost:** A conflict takes one more write and one read. While its shard is down, an aborted request waits up to 10 s, and may then be told `unknown`. Its retry learns `aborted`.

## Options

| Option | Why it lost or won |
| --- | --- |
| Send the conflict through the earlier fix | It leaves the slow clock. |
| A retry aborts any pending transaction that it finds | A double click would abort its own first request. |
| A retry waits for the decision, and is never told `running` | It keeps every true `aborted`. But after a gateway's death, each retry would hold a place in its route's admission for 5 s, just when places are short. It was not built. |
| Say only what the store has | It needs no clock, and is the rule that the other outcomes follow. |

A retry still ends a transaction that is over 5 s old by its gateway's clock. That only makes the answer come sooner after an outage.

`unknown` may still be followed by `running`, for any route. A retry cannot tell a gateway that is at work from one that could not reach the store. Neither outcome is final, and both ask for the same thing: a retry with the same key.

## Tests

`TestWhatAKeyHasBeenToldNeverGoesBack` is a seeded simulation of nine ways of ending, under outages, lost messages and slow clocks. Without the fix, five of them failed within the first two seeds.
`TestAGatewaySaysAbortedOnlyOnceThatIsStored` and `TestAnAbortedKeyKeepsItsAnswerFromTheEndOfItsRequest` were seen to fail too.
The simulation replaces the expected failure for the slow clock. That test asked for `aborted` at any gateway after an abort that was never stored, which the new rule no longer tells anybody.
