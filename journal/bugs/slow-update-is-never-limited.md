# A hot key with a slow Update was hardly limited

- **Found by:** a model's lead, which another showed on real processes.
- **How it showed:** One key got 110 updates a second, each with a callback of 20 ms. For as long as that lasted, about half of the requests timed out as `unknown`,
  and 2,370 updates were stored for 636 answers. v0.5.0 did the same.
- **Cause:** There were two. An update noted its wait in a context that [led nowhere](derived-context-hides-overload.md), so the gateway took the wait for the
  handler's work. And a batch took every waiting update, so each batch ran longer than the last, and its callers timed out together.
- **Fix:** An update counts as a queue the time for which other callers' edits of its key have run. A batch takes about 100 ms of edits.
  The same run then had no `unknown`, and served 46 requests a second in 230 ms.
- **Tried:** The first change alone cured that run. But beside 400 requests a second for other keys, a hot spot got its news in lumps, and `unknown` went on.
  With both changes it ended within 10 s.
- **Cost:** Each run of an edit reads the clock twice. A key whose edits take milliseconds makes more writes.
- **What remains:** When three processes updated that key without `BindKeyed`, one won every write. The other two had their requests refused or timed out.
- **Tests:** `TestWaitingForAnotherCallersUpdateIsAQueue` and `TestSlowEditsAreNotHeldForOneLongBatch` failed before the fix.
