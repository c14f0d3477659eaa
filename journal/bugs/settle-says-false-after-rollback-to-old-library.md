# settle-says-false-after-rollback-to-old-library

**Found by** a model testing the clients and connectors. After a rollback to a build of v0.5.0, `Settle` returned false for a key that was `unknown`, which then stayed so.

**Cause.** The ledger's format is chosen for the version that runs the request, but any later one may settle it. v0.5.0 takes an entry that it cannot read for closed.

**Tried.** I stored every claim and every unknown outcome in format 1. That format keeps an unknown as a lapsed claim, so every program lost the cause and the first version
in such replays, and the ledger's simulation failed. I undid it.

**Fix.** Gateways write format 1 while the managers keep a build of v0.5.0 to go back to. This release's `Settle` returns an error for an entry that it cannot read,
so the next format will not repeat this. A build of v0.5.0 that is deployed afresh, when none is kept, would also return false for the keys from before it. Its code cannot
be changed, so that deploy is refused without `--allow-breaking`, if the binary links `Settle`.

**Cost.** For seven deploys after the last such build, a replay of `unknown` has no cause and no first version.

**Tests.** `TestAKeyThatMayBeSettledIsReadableAfterARollback`, `TestGatewaysAreToldOfTheOtherBuilds`, `TestAnEarlierLibraryThatCannotSettleIsRefused` and `TestAKeyThatCannotBeReadIsNotTakenForClosed`.
