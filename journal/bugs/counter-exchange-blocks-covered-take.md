# counter-exchange-blocks-covered-take

**Found by** a model testing situations from public bug reports. With 30 in a counter and an open `Give(50)` and `Take(51)`, `Bounds` gave 0 to 80, and another `Take(1)` waited and aborted.

**Cause.** A hold kept the gross sums of its takes and gives.

**Fix.** A take is paid first from its own transaction's gives.

**Cost.** None.

**Test.** `TestATakeIsPaidFirstFromItsTransactionsGives`.

Netting in the other order would be wrong. A transaction that took 30 and gave it back has learned that 30 was there, and that must still be true when it commits.
`TestATakeStaysHeldThoughItsTransactionGivesItBack` keeps that.
