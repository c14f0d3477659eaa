# old-answer-goes-to-stranger

**Found by** a model checking v0.5.0 from outside. A caller with no token was replayed an answer that v0.4.0 had stored for another.

**Cause.** v0.4.0 compared only three headers, and v0.5.0 guessed from the answer whether it was personal.

**Fix.** An entry that does not say who its caller was is `unknown` to every retry, and its key never runs again. The case now gives no verdict, because it runs a node
and a build of v0.4.0, which are refused.

**Cost.** Honest retries lose those answers too; see [released-data-opens](released-data-opens.md).

**Test.** The stored entries of v0.4.0 in `internal/gateway/released_test.go`.

**Checked by** a model that wrote none of the fix. The case is outdated, and passes from 24081e0. The unit test had only written-out entries, so `TestUpgradeKeepsEarlierAnswers` now has
both real releases store answers, and sends strangers for them.
