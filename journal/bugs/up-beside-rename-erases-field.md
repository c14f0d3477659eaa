# An old write erased a new field beside a rename, and left a derived field stale

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** models trying to break [the merge of `up`](up-without-previous-erases-field.md). The README listed both.
- **How it showed:** An `up` that ignored `previous` lost the new field if the change also renamed one. A currency that `up` derived from a country kept
  its value when the old version cleared the country. Reading the code, I found a third: a derived field that was removed and added again stayed stale.
- **Cause:** To see what an old write changed, `mergeUp` needs the old form from before it. That is overwritten, so it was guessed with `down`, and guards
  turned the guess off wherever it had been caught out.
- **Fix:** `mergeUp` and its guards are deleted. Each write of two forms already tries `up` on the result. If that does not give the value back, the
  record keeps a second copy of the old form, called a base. A record with a base gets the same three-way merge as `down` does. In any other, `up`
  alone decides, as in v0.5.0. After a change is undone, the build that converts the other way makes the base and carries it through its own writes.
- **Cost:** A record whose `up` loses something has three forms until the sweep, and so has one that a build keeps for a change that was undone. It
  therefore meets the limit of 1 MiB sooner while a build of v0.5.0 is kept, and the write then fails. Other records cost less to read than before.
  The format is not raised, since v0.5.0 carries a base along as a stale form. An `up` that empties a field on purpose must now compare with `previous`
  beside a rename too.
- **Test:** `TestAnUpThatIgnoresPreviousErasesNothingBesideARename` and `TestAFieldThatUpDerivesFromWhatItDropsIsClearedWithIt` were expected failures.
  `TestADerivedFieldThatIsAddedAgainFollowsTheWritesBetween` failed before the fix. `TestAnUpKeepsWhatAnOldWriteDidNotRound`, which had been deleted with
  a guard, is back unchanged. The model of schema chains now draws a forgetful `up` for every change, and passed 20,000 chains.
- **In a list:** Where the elements both gained and lost a field, or the list was renamed, an old write still erased the new field. The types cannot prove
  that such a field is absent, so `down` is now run with the field blank and then with larger and larger values. If it always gives the same, the write
  that sets the field is refused. A blank alone would take a small value that is rounded off for an absent one. That costs a conversion or more for each
  field that `up` does not give back. `TestAnUpThatIgnoresPreviousErasesNothingInAnEditedElement` and `TestARenamedListThatWouldLoseAFieldRefusesTheWrite` show it.
- **What is left:** `up` decides alone once a build of v0.5.0 has rewritten the new form.
- **Not taken:** Refusing each write that `up` does not give back would stop, for an hour, a program that turns dollars into cents as the manual of v0.5.0
  describes.
- **What failed:** Without the base that the other build makes, 46 of 1,000 chains lost a field. Trusting any form that a `down` had just written passed
  the model, but kept the third bug.
