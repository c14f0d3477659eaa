# A keyed PUT that was redirected to another host ran again

- **Found by:** a model that read the manual, which admitted it.
- **How it showed:** A handler did its work, and then redirected a `PUT` or `DELETE` to its own path at another host. It ran once more there. `curl -L -X PUT` repeats its method even after 303.
- **Cause:** The gateway took every such redirect for one [to the canonical host](keyed-delete-loops-at-301.md), whose second run is the first to do any work.
- **Fix:** The second run needs two things. The program must say, by 301 or 308, that the first host does not serve the URL. And its process must have seen no write, and no call that could hide one. It reports those in a trailer of the redirect, which the gateway drops.
- **A hole in the first fix:** A model testing it left the write to a detached goroutine, and 20 of 20 keys charged twice. A write or call that begins after such a redirect is now refused. `TestWorkAfterAPermanentRedirectToTheSamePathIsRefused` was seen to fail without that, and passed 20 times under load.
- **Holes in the second:** A model following a lead found that the process compared only paths. So it refused work after a redirect to the same host, or to another query. It also took the path from a field that a handler can change,
  and that is empty if the path has an escape. The work then ran twice again. The process now keeps the address that it was sent, compares it as the gateway does, and allows the second run only if it will refuse the work.
  `TestWorkAfterARedirectIsRefusedOnlyIfTheRequestMayRunAgain` was seen to fail in each way, and passed 20 times under load.
  Work that a `Background` function did with the request's context was not refused either, until `TestBackgroundWorkCannotWriteForARequestThatMayRunAgain` showed it. That passed 20 times too.
- **Cost:** A keyed request can no longer follow a 302 or 307 that changes only the host, nor a 301 or 308 that comes after a remote call. A program that was built with v0.7.0 sends no trailer, so only its status counts.
- **Tests:** `TestAKeyedPutRunsOnceAcrossHosts` and `TestWorkBeforeAPermanentRedirectIsNotRepeatedAtTheOtherHost`. Both were seen to fail without the fix, and passed 20 times under load.

## What the runtime cannot see

In one history, middleware answers 308 and does nothing. In the other, the handler writes to a database of its own and then answers 308, which tells the client to send the same request to the other host.
The runtime sees the same bytes in both. Refusing both would bring back the endless redirect of the first, so it believes the status.

A write with a context that is not the request's, such as that of `open`, is unseen in the same way: nothing ties it to the request. A model testing the fix charged 20 of 20 keys twice so.

**Refusing the second run was tried.** No work is then repeated, but the case `keyed-delete-loops-at-301` fails again: behind ordinary middleware, a keyed `DELETE` never runs, and its client gives up after 20 redirects.
The gateway must either run the second hop or not, and has the same evidence in both histories, so one of the two promises breaks. Asking the program to declare its canonical host would be a new feature, and that
case would fail until it did. The second history is also the one that misuses HTTP: a 308 asks for the same request again, and a client without a key would repeat the work too.

## The exception is gone

Three fixes had each left a narrower hole, and this last one could not be closed. So the choice above was made the other way: a keyed request never runs again at another host.
A request that is refused can be sent to the right URL, and a charge that was made twice cannot be taken back.

- **Fix:** The link for the second run, the trailer, the process's record of what a handler had done, and the refusal of work after a redirect are deleted. A redirect of a request's own path to another scheme, host or port now stores a
  link for that origin, and a request that arrives there gets a 422 which says to send it to the final URL. So does one that follows a 307 or 308 to its own URL with the cookie that this has set.
- **What the first prototype missed:** It only deleted the exception. Where both hosts count as one site, as `127.0.0.1` and `localhost` do, the second hop matched the first, got its redirect again, and went round until its client gave up.
- **Cost:** A keyed `PUT` or `DELETE` can no longer follow a redirect to its canonical host. A true retry that is sent to the host of the `Location` gets the 422 too.
  The origin is what the request and its proxies say. Behind a proxy that ends TLS and reports no scheme, a redirect to `https` is replayed until the client gives up, as it would loop without a key. Nothing runs twice.
- **Tests:** `TestWorkOutsideTheStoreIsNotRepeatedAfterAPermanentRedirect` was the expected failure, and now asserts one run. `TestAKeyedRequestCannotFollowARedirectToItsOwnPath` and `TestARedirectThatOnlySetsACookieDoesNotGoRoundInACircle` are new.
  All three were seen to fail without the fix. The three tests of refused work after a redirect are deleted with their rule. The case `keyed-delete-loops-at-301` asks for the second run, so it is outdated.
