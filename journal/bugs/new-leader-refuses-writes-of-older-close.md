# A new leader refused the writes of an older version's `Close`

- **Found by:** a model running the core with no fault.
- **How it showed:** A rollback was cut to while version 1 was closing, and the leading manager was restarted. Version 1 lost its lease, and stored 200 of 800
  rows.
- **Cause:** The log named one closing version, although a rollback or its fix can overtake another. Only the old leader remembered the oldest.
- **Fix:** The log names the oldest version that may still be closing, until all of them are gone.
- **Cost:** One more field in the managers' state, which is set only after its format has been raised.
- **Test:** `TestANewLeaderLeasesAVersionThatALaterCutLeftClosing` failed before the fix.
