# HAProxy lost early errors to chunked uploads

- **Found by:** a model testing proxies.
- **How it showed:** A handler read a little of a chunked upload that had sent `Expect`, and answered 403. Behind HAProxy, curl got no answer in 12 of 40 tries. It lost no 200.
- **Cause:** The gateway [read the rest of an upload](early-answer-has-browser-repeat-upload.md) only after a success. After an error it closed with bytes unread, and HAProxy gave up with no answer.
- **Fix:** For a `--trusted-proxy`, the gateway reads and drops the rest after any answer of a route.
- **Cost:** A rejected upload may still cross from the proxy to the gateway, for up to the route's `Timeout`.
- **Test:** `TestAnErrorLetsAProxysUploadEnd`. On the real system, 200 of 200 answers now came.
