# A rollback refuses the writes of requests that still drain

- **Found by:** a model running the full audit.
- **How it showed:** `TestRollbackOvertakesADrainAndADeploy` of the full audit failed three times of three with no fault. Requests got "version 4 may
  not write shared data before its cut".
- **Cause:** By reading, not yet confirmed: `gate` judges a resumable module's write by the process's newest version, which has had no cut, and not by
  the request's.
- **Fix:** None yet.
- **Cost:** Open. The write is refused, and the request fails.
- **Test:** None in the quick tests yet.
