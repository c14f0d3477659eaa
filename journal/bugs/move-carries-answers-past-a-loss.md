# A move carried stored answers past another shard's loss

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model testing recovery.
- **How it showed:** During `shard add`, one shard was restored while another giver was frozen. Then 395 of 400 retries were replayed `done` for
  writes that were gone.
- **Cause:** The new shard heard of the loss first, and trimmed what was older. The giver had not heard, and went on moving whole answers. Their ages
  were by its own clock, which had stood still, so they counted as later than the loss. By the time that the giver heard, it no longer had them.
- **Fix:** Each page carries the losses that the giver had heard of when it read the page (`Load.Heard`). If the new shard knows of any other, it trims
  and renumbers the page's answers and claims as it loads them.
- **Not taken:** Telling the shards oldest first, since a page can be in flight.
- **Cost:** One field in `OpLoad`, which v0.5.0 ignores. A giver of v0.5.0 sends none, so once the new shard has heard of a loss, every answer that
  such a giver still moves becomes `unknown`. So does one from a giver that has itself gone back and forgotten that loss.
- **Test:** `TestAMoveCarriesNoAnswerPastALoss` and `TestAPageIsTrimmedOnlyForALossThatItsGiverMissed`.
- **A wrong guess:** A first draft required real servers to keep answers from just after the loss, and failed twice in 20 runs under load. The new shard
  also trims by its own clock, which can lag the giver's, so such answers may become `unknown`, as they did before this fix.
  The second test has that case with a clock that it controls.
