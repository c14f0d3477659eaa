# keyed-stream-stops-when-client-leaves

**Found by** a model testing the clients. A keyed handler that had streamed over 512 KiB was cancelled when its client left.

**Cause.** A lost client was forgiven only while the answer fitted the ledger.

**Fix.** It is forgiven for any keyed stream but an event stream or an upgrade, which could run for a day.

**Cost.** Such a handler runs to its end for nobody, and an endless one until its `Timeout`. The comparison with net/http in `e2e` required the opposite of a keyed endless stream, so that case is now only sent without a key.

**Test.** `TestAKeyedHandlerDoesNotDependOnItsClient`.
