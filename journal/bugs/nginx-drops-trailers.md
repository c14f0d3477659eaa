# Behind nginx, a response lost its trailers and still looked whole

- **Found by:** a model testing clients and connectors.
- **How it showed:** A handler's trailers never reached the client. One that reports a failure in a trailer so gave a clean `200 done`.
- **Cause:** nginx 1.22 drops the trailers of an HTTP/1.1 upstream.
- **Fix:** The file tells the gateway so, in a header. The gateway then answers `unknown` with the cause, or breaks the stream, if the handler has set a trailer. One that is only declared does no harm.
- **Cost:** A program that always sets a trailer fails behind nginx, even if no client reads it. Its operator can take the header out of the file.
- **Test:** `TestNoResponseEndsCleanlyWithoutItsTrailers`. It was seen to fail without the fix, and passed 20 times under load.
