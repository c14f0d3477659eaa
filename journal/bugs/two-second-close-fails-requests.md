# A Close of 2 s failed calls, where the manual allowed 3 s

- **Found by:** a model testing programs.
- **How it showed:** When the node of a `MaxReplicas(1)` module got SIGTERM, 5 of 100 requests that called it failed.
- **Cause:** A replica is told to stop 1.5 s after it leaves the routes, and that came out of the 3 s for which a call waits.
- **Fix:** A call waits 2 s longer while the last replica is stopping.
- **Cost:** A call that the stopping replica is itself waiting for is refused after 5 s, and not 3 s.
- **Test:** `TestAStoppingReplicaHasTheUsualWaitOnceItIsToldToStop`.
