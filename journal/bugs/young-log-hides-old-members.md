# A manager began an upgrade that it should have refused

- **Found by:** `TestUpgradeRefusesRetiredMembers/v0.5.0`, in about one whole run of ten.
- **How it showed:** A manager of v0.9.0 started among members of v0.5.0, and could then talk to none of them.
- **Cause:** It asked only the members that its log listed. v0.5.0 lists no managers, its store servers do not answer the question, and it lists machines once a second.
  The test's cluster was about a second old, so at times the list had nobody who could answer. That looked like a stopped cluster, which may upgrade. A log that lacked the deploy skipped the question altogether.
- **A wrong guess:** that the disk's applied state was behind its log. `Peek` replays the whole log.
- **Fix:** Until the format has been raised, a manager always asks the managers that it was configured with, whatever its log holds.
- **Test:** `TestUpgradeRefusesRetiredManagersWhateverTheLogHolds`, which failed every time without the fix. The race itself was not reproduced.
