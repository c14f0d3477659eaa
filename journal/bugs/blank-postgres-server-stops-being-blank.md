# One refused write made a blank database look used

- **Found by:** a model trying to break the fixes.
- **How it showed:** While the good server restarted, a write reached the one on an empty database. That one then had precedence again, and the shard stayed
  down.
- **Cause:** The [first fix](postgres-server-on-empty-database-stops-shard.md) took any row for a shard, and a refused write leaves one.
- **Fix:** A database is blank while it has no shard map.
- **Cost:** None.
- **Test:** `TestClientsPassOverAServerWhoseDatabaseIsBlank` now makes that write, and failed before the fix.
