# Answering a key that ended as unknown

The problem: a program's sweeper finishes a booking whose request crashed, but the customer's retry is told `unknown` for six hours. The customer's only way on is a new key, which pays twice.

## What names the request

| the program would pass | why not |
| --- | --- |
| The `Idempotency-Key` | It does not name a record. That takes the caller, if `CallerHeader` is set, and the hop of a redirect. And once the key has expired, it may be another customer's. |
| The whole request again | The program would have to store the customer's credentials. |
| **Kept:** a token with the record's name, the attempt's random ID and the retention | The handler must store it before it does anything. A crash before that leaves the key `unknown`, with nothing done. |

The program supplies only the answer. The fingerprint is copied from the record, so who gets a replay is decided as before.

## When it may write

The write is conditional on the record's revision. The record must be that attempt's, and either running for longer than its limit, or ended with an answer that says `unknown`.

- A gateway used to store no answer both when it had none and when the answer was too large to keep. In the second case the client has had its answer, so the gateway
  now stores `unknown` outright in the first. A trimmed entry keeps its answer's outcome, so an answer that has expired cannot be replaced either.
- The program stores the complement of the attempt's ID. With the same ID, a paused gateway that woke and lost its write would take the record for its own, and give its
  client a second answer. Gateways of v0.4.0 need no change to see that the key is not theirs.
- `failed` invites a repeat under a new key, so it cannot be settled. But then a handler that fails after writing its booking down would have the sweeper and the repeat both
  charge. So a handler that has taken its token ends as `unknown` and never as `failed`.

The ledger's simulation has a sweeper whose writes share the gateways' network. It has passed 300,000 seeds, and catches five broken versions: an unconditional write, the gateway's own
ID, another fingerprint, no wait for a running attempt, and replacing any answer.

## The example

A table cannot be listed, so `examples/settle` keeps its open bookings in 16 records. Its sweeper first waited and then swept, and under the shifting layout of `placewelltest` it never
swept at all, because its module moved before each wait had ended.
