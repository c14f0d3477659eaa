# Behind HAProxy, a node's death had clients repeat an upload (open between two proxies)

- **Found by:** a model testing clients and connectors.
- **How it showed:** A node died while it read a `POST` of 12 MB without a key. curl and Chromium sent it again by themselves, and about half were charged twice.
- **Cause:** If a write to the server fails, HAProxy 2.6 closes the client's connection with no answer. The [second pass](haproxy-has-client-repeat-post.md) does not prevent that.
- **Fix:** The file counts the uploads on kept connections that begin, are answered and are open, by the client's address and the request's head. For 3 s after one has ended
  unanswered, the same upload gets the 502 that the first should have had. A body of up to 64 KiB needs none of this, since the gateway has all of it before anything runs.
- **What failed:** With HTTP/2 on the second pass, the upload hung. We did not try an early `100 Continue`, since a browser reads nothing until its upload has ended.
- **Cost:** A client that gives an upload up, and sends the same one within 3 s, gets a 502 too.
- **Test:** `TestAGatewaysDeathInMidUploadRunsNothingTwice`. It was seen to fail without the fix.

## What is open

The counts are one process's. So the repeat still runs if it reaches another HAProxy, or a reload fell within the upload, or the client takes over 3 s to connect again.
`TestHAProxyAnswersEveryUploadWhoseGatewayDies` shows the missing answer, as an expected failure.
