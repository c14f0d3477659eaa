# forwarded-host-or-baggage-shares-replay

**Found by** a model following a lead. A tenant that a proxy named in `X-Forwarded-Host` or `Baggage` was replayed another's answer.

**Cause.** Both were taken to describe only one attempt.

**Fix.** The forwarded host is part of the [site](other-host-gets-replay.md). The pairs of `Baggage` and its older forms are compared, except Sentry's, which change with each attempt.

**Cost.** A client that renews other pairs on a retry gets `mismatch`, unless the program declares `AttemptHeader("Baggage")`.

**Test.** `TestAnHonestRetryIsReplayedHoweverItTravels`, which used to require a replay with any other `Baggage`.
