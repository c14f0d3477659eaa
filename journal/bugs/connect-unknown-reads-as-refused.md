# connect-unknown-reads-as-refused

**Found by** a model testing the clients. Connect read the gateway's 504 as `unavailable`, and a client that resends that code charged twice.

**Cause.** The gateway had words only for gRPC.

**Fix.** Its notices are Connect errors for a Connect client, unary or streaming.

**Cost.** None.

**Test.** `TestConnectClientsMayResendOnlyARefusal` and `TestAStreamOfMessagesEndsWithItsOutcome`.
