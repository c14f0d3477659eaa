# silent-client-makes-key-unknown

**Found by** a model testing the clients. A client went silent during a keyed answer of 480 KiB, and its key ended `unknown`.

**Cause.** The gateway waited for the client, so the handler stalled until its timeout.

**Fix.** While the answer fits the ledger, another goroutine writes it to the client. The case is outdated: its first request names the host `shop` and its retry an IP address, which are now different sites. With one host in both it passes.

**Cost.** A goroutine and up to 512 KiB more for a keyed stream, which count against the route's quota.

**Test.** `TestAKeyedHandlerDoesNotDependOnItsClient`.

**Checked by** a model that wrote none of the fix. The case is wrong, since its retry is for another site. A copy with one host passed, and the test is as strict.
