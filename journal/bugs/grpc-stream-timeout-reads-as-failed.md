# A gRPC stream that timed out read as failed

- **Found by:** a model testing the clients.
- **How it showed:** A stream that reached its route's `Timeout` between two messages was reset, which clients report as `INTERNAL`, the code for failed.
- **Cause:** The connection's write deadline was the route's, so it had passed when the gateway came to write the outcome.
- **Fix:** A stream of messages has two more seconds to write in.
- **Cost:** A client that has stopped reading holds such a stream for two seconds longer.
- **Test:** `TestAStreamOfMessagesThatTimesOutEndsAsUnknown` failed before the fix.
