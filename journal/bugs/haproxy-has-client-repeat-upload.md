# Behind HAProxy, a node's death had clients repeat an upload

- **Found by:** a model testing clients and connectors.
- **How it showed:** A node died while it read a `POST` of 12 MB without a key. curl and Chromium sent it again by themselves, and about half were charged twice.
- **Cause:** If a write to the server fails, HAProxy 2.6 closes the client's connection with no answer. The [second pass](haproxy-has-client-repeat-post.md) does not prevent that.
- **Fix:** [A POST over HTTP/1 starts only once its body is whole](../uploads-are-whole-first.md), so no write of HAProxy's can fail under a handler.
- **Test:** `TestAGatewaysDeathInMidUploadRunsNothingTwice`, which fails without the fix.

## What failed

- With HTTP/2 on the second pass, the upload hung.
- The file counted uploads by the client's address and the request's head. For 3 s after one had ended unanswered, it answered 502 to the same one. That passed the case, but it guessed
  which request was a repeat. A tester got 502s in plain use, from parallel uploads and after one hang-up, and an open stream still let a repeat through. It was taken back.

The repeat is the same bytes as a second upload that the client means, so only an answer to the first can tell them apart. We did not try an early `100 Continue`, since we expect a browser to read nothing until its upload has ended.
