# client-timeout-hides-unknown

**Found by** a model testing the clients. With `http.Client.Timeout` set, the error matched neither `ErrUnknown` nor `ErrRefused`.

**Cause.** net/http replaces the transport's error once that time is up.

**Fix.** The transport gives up a tenth sooner, by at most 250 ms. A longer pause of the process can still lose that race, so the manual says to treat any other error as unknown.

**Cost.** Up to 250 ms of the timeout.

**Test.** `TestAClientsTimeoutIsUnknown`.

## Why no transport can keep its error

`http.Client` asks its timer after `RoundTrip` has returned, and keeps only the error's text. In one history the transport returns in good time, and its error is kept. In the other
it returns at the same moment, and the process is then paused. A transport runs no code between the two, and cannot stop the timer.

Refusing every request of a client that has a `Timeout` was tried. That removes the race, but such a client then sends nothing at all, and the case `client-timeout-hides-unknown` fails.
No other way out of `http.Client` keeps a transport's error: that of a body is replaced too, and the errors of a redirect come from the client's own fields.
The replacement matches only `context.DeadlineExceeded`, and `ErrUnknown` cannot be that, since a request that timed out before it was sent is `ErrRefused`.

Returning a made-up 504 would get past the client, but callers are told that a response is final, which is worse. The plain timeout matches neither `ErrRefused` nor `ErrAborted`, so it never
says that nothing ran. A deadline on the request's context has no such race.

## The rule that ends it

The fault lay in the question. `errors.Is(err, client.ErrUnknown)` needs every doubtful error to carry a mark, and `http.Client` makes errors that no transport can mark. Its timeout is one. A redirect that is malformed,
or is the tenth, is another, and needs no pause at all. So the burden is reversed: `client.MayHaveRun(err)` is true unless the error is the transport's own proof of a refusal or an abort. It does not look into joined errors,
since one request's refusal proves nothing of another.

| Option | Result |
| --- | --- |
| Delete `client.ErrUnknown` | Old uses stop compiling, the right ones too. Six outside cases and a checker use it. It is also `placewell.ErrUnknown`, which stays, so the wrong question could still be asked. |
| Keep it, and mark it deprecated | A match is still true, so no program that followed the manual breaks. `staticcheck` and editors point out each use. This was chosen. |

The margin of 250 ms stays. No answer depends on it, but it nearly always gives the caller the key.

**Tests.** `TestARequestMayHaveRunIfItsClientTimesOutInAPause` replaces the expected failure, and `TestOnlyAProofSaysThatARequestHasNotRun` is new. Both were seen to fail with `MayHaveRun` defined as a match of `ErrUnknown`.
