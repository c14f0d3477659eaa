# damaged-segment-blocks-earlier-instants

**Found by** a model testing the fixes to backups and restores.

**Symptom.** One damaged segment made a restore to 6 s before it fail, even with `--accept-data-loss`.

**Cause.** A restore reads all the later log for its idempotency keys, and took any damage there as final.

**Fix.** With that flag it passes over damaged segments from after the instant, as it does missing ones. Without it, the error names the flag.

**Cost.** The keys in such a segment are lost.

**Test.** `TestDamageAfterTheInstantCostsOnlyItsKeys`.
