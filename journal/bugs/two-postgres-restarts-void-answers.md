# Two clean restarts of PostgreSQL ended every stored answer

- **Found by:** a model trying to break the fixes. No release had it.
- **How it showed:** One server could not log in while the database restarted twice. When it was back, 20 of 20 retries got `unknown`.
- **Cause:** The rows remembered only the last start, so they could not show that they held that server's last commit.
- **Fix:** They keep the last 256 starts. A server that has itself restarted may still use only the last, since it knows too little of its last commit.
- **Cost:** A row of up to 5 kB, which is read only by a server's first batch after a start.
- **Test:** `TestAServerMayCommitNothingForManyRestarts` and `TestALostCommitIsNoticedAfterFurtherRestarts`.
