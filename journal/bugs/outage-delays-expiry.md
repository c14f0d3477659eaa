# An outage delayed the expiry of later records

- **Found by:** a model testing ordinary faults. After a shard had been down for 7 s, new records with `KeepFor(4 s)` lived for 13 to 15 s.
- **Cause:** The shard's [calendar](../table-expiry.md) stands still while it is down, and then regains 1% of the time that passes. New records are dated by the wall clock.
- **Fix:** A lead of the wall clock counts for a table once it has lasted as long as that table keeps records. The count starts again when the lead grows, and when a move or a restore brings records.
  Only rows of format 5 keep it.
- **Why that is never early:** Take a record that goes by this rule. If it was on the shard when the count began, the count alone shows its age. Otherwise this shard dated it, by a wall clock that was at least
  at the calendar's date plus the lead. That sum rises no faster than time passes, since the lead is only ever lowered.
- **A wrong first try** did not start the count again at a move. A record from a shard with a right clock could then go early, if the taker's servers and the leading manager had the same wrong one.
- **What stays late:** a table whose shard has an outage or takes slots more often than the table keeps records. It expires by the calendar alone, as before.
- **Tests:** `TestAnOutageDelaysTheExpiryOfNoLaterRecord`, `TestALeadOfTheWallClockDeletesNoRestoredRecordEarly`, and `TestALeadOfTheWallClockDeletesNoRecordEarlyThroughMovesAndOutages`,
  which steps two shards' clocks at random between outages, leaders that do not know the time, and moves. It passed 2,000 seeds. The last two fail if the count does not start again.
