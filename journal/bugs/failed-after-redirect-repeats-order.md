# failed-after-redirect-repeats-order

**Found by** a model testing the clients. An order was made, the page after its 303 failed, and the client was told `failed`.

**Cause.** Each hop was judged alone.

**Fix.** The gateway says `unknown` for a later hop that fails. The Go client turns any failure or rejection after a redirect into `ErrUnknown`.

**Cost.** More unknown outcomes, also after a redirect that did nothing.

**Test.** `TestAFailureAfterARedirectInvitesNoNewKey` and `TestNothingAfterARedirectSaysThatNothingWasDone`.
