# The audit log did not say what was erased, or to what time the store went back

- **Found by:** a model that read the code, and then tried it on a real cluster.
- **How it showed:** An entry read `restore store --at="" --replace`. The flags `--erase` and `--revive` had the same fault.
- **Cause:** A flag that only calls a function keeps no value to print.
- **Fix:** These flags keep their texts.
- **Test:** `TestTheAuditLogSaysWhatWasErasedOrRestored`.
