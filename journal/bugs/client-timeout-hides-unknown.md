# client-timeout-hides-unknown

**Found by** a model testing the clients. With `http.Client.Timeout` set, the error matched neither `ErrUnknown` nor `ErrRefused`.

**Cause.** net/http replaces the transport's error once that time is up.

**Fix.** The transport gives up a tenth sooner, by at most 250 ms. A longer pause of the process can still lose that race, so the manual says to treat any other error as unknown.

**Cost.** Up to 250 ms of the timeout.

**Test.** `TestAClientsTimeoutIsUnknown`.
