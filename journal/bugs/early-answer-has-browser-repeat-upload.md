# Chromium repeated an upload whose handler did not read all of it

- **Found by:** a model testing clients.
- **How it showed:** A handler read 1,000 bytes of an unkeyed POST of 8 MB, and answered 200. With no fault, Chromium sent 3 of 6 such requests again. Plain `net/http` does the same.
- **Cause:** The gateway closed half a second after its answer, with the body unread. Chromium ignores a success whose upload broke, and resends on a reused connection.
- **Fix:** After such a success the gateway ends its half of the connection, and drops what the client still sends, for up to the route's `Timeout` or 5 s of silence. An error still closes at once.
- **Cost:** The connection is held for that long.
- **Test:** `TestASuccessLetsItsUploadEnd`, which was seen to fail.
