# Calls waited for a module whose only machine had died

- **Found by:** a model trying to break the fixes.
- **How it showed:** A caller with a fallback ran out of time in 46 of 66 requests, where v0.5.0 had refused its calls after 3 s.
- **Cause:** This was a regression from [letting calls wait](only-replica-refuses-calls-while-it-moves.md). A slot in the plan counted as a replica on its way,
  even on a machine that was down.
- **Fix:** It counts only on a machine that is up.
- **Cost:** None.
- **Test:** A new row of `TestOnlyAReplicaThatIsOnItsWayIsAwaited` failed before the fix.
- **Notes:** As in v0.5.0, the 3 s for which each such call waits count as a queue, so the gateway sheds about half of that route's requests.
