# recover-passes-over-absent-successor

**Found by** a model trying to break the fixes to recovery. While a successor was rebooting, `recover` went on from the replica that it had replaced, and 40 records went back.

**Cause.** The [fix for the replaced host](recover-picks-replaced-host.md) took the members from the best disk that answers, over the shard map. v0.5.0 would have waited.

**Fix.** `recover` refuses while an address is silent that the best disk lacks, and that the empty replicas or the operator list. Nothing tells a silent successor from a silent predecessor, so the operator must wait for it, or name it.

**Cost.** With an outdated list, a replaced address must be named as lost too.

**Test.** `TestRecoverWaitsForASuccessorThatIsAway`. `TestRecoverNeverGoesOnFromAReplacedMember` now requires that refusal before it recovers.
