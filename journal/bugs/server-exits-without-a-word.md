# A store server exited with nothing in its log

- **Found by:** a model checking the promises.
- **How it showed:** Once, in the second in which another program sent SIGTERM to a stale process ID.
- **Cause:** A server that a signal stopped logged nothing, and SIGHUP killed it outright. That fits the run, but does not prove its cause.
- **Fix:** Every server logs the signal as it begins to stop. SIGHUP stops it cleanly too, unless it is ignored.
  Two more exits were silent, and now log their signal: one on a second signal, and that of process 1 in a container when its server is killed, as for memory. Other exits already print their error.
  A server that is killed outright elsewhere can say nothing, so its service manager must. None of this explains [the paused node that stopped](../check-idle-class.md#the-node-that-stopped-for-good).
- **Cost:** After a second signal, a server exits with status 128 plus its number, and not by the signal.
- **Tests:** `TestEveryServerLogsTheSignalThatStopsIt`, `TestAServerSaysThatASecondSignalEndsIt` and `TestProcessOneSaysWhatKilledItsServer`. The last two failed without the fix, and passed 20 runs beside a CPU load.
