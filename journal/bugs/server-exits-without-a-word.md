# A store server exited with nothing in its log

- **Found by:** a model checking the promises.
- **How it showed:** Once, in the second in which another program sent SIGTERM to a stale process ID.
- **Cause:** A server that a signal stopped logged nothing, and SIGHUP killed it outright. That fits the run, but does not prove its cause.
- **Fix:** Every server logs the signal as it begins to stop. SIGHUP stops it cleanly too, unless it is ignored. Other exits already print their error.
- **Cost:** None.
- **Tests:** `TestEveryServerLogsTheSignalThatStopsIt`.
