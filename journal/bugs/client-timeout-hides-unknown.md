# client-timeout-hides-unknown

**Found by** a model testing the clients. With `http.Client.Timeout` set, the error matched neither `ErrUnknown` nor `ErrRefused`.

**Cause.** net/http replaces the transport's error once that time is up.

**Fix.** The transport gives up a tenth sooner, by at most 250 ms. A longer pause of the process can still lose that race, so the manual says to treat any other error as unknown.

**Cost.** Up to 250 ms of the timeout.

**Test.** `TestAClientsTimeoutIsUnknown`, and `TestAClientsTimeoutIsUnknownAfterAPause`, which is expected to fail.

## Why the rest stays open

`http.Client` asks its timer after `RoundTrip` has returned, and keeps only the error's text. In one history the transport returns in good time, and its error is kept. In the other
it returns at the same moment, and the process is then paused. A transport runs no code between the two, and cannot stop the timer.

Refusing every request of a client that has a `Timeout` was tried. That removes the race, but such a client then sends nothing at all, and the case `client-timeout-hides-unknown` fails.
No other way out of `http.Client` keeps a transport's error: that of a body is replaced too, and the errors of a redirect come from the client's own fields.
The replacement matches only `context.DeadlineExceeded`, and `ErrUnknown` cannot be that, since a request that timed out before it was sent is `ErrRefused`.

Returning a made-up 504 would get past the client, but callers are told that a response is final, which is worse. The plain timeout matches neither `ErrRefused` nor `ErrAborted`, so it never
says that nothing ran. A deadline on the request's context has no such race.
