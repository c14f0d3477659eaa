# The Go client dropped a request's trailers

- **Found by:** a model testing the clients.
- **How it showed:** A request with a checksum in its trailer ran without it, and was `done`.
- **Cause:** The client declared the length of the body that it had read, and HTTP/1 then sends no trailer. It also copied the trailer before the body's end had
  filled it in.
- **Fix:** It copies the trailer after reading the body, and declares no length of its own for such a request.
- **Cost:** None.
- **Test:** `TestARequestKeepsItsTrailer` failed before the fix.
