# An old write of `down`'s default did not reach a derived field

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break the fixes.
- **How it showed:** A customer was moved from JP to US, which `down` gives by default, and still read JPY.
- **Cause:** [The guard](old-write-leaves-field-derived-from-map-stale.md) asked whether `down` had taken anything from the old version's write, which it cannot
  see if that is the default.
- **Fix:** The guard now asks `up`: it is merged only if it has copied every value of the old form unchanged.
- **Cost:** An `up` that ignores `previous` and also changes a value loses the new field, as in v0.5.0.
- **Test:** A new case of `TestAFieldThatUpDerivesFromWhatItDropsFollowsAnOldWrite` failed before the fix.
