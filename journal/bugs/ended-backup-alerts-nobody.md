# Nothing alerted on a continuous backup that had ended

- **Found by:** a model that compared the manual with the shipped alerts.
- **How it showed:** `shard forget` and `restore managers --forget-shards` leave the backup off. Its metrics then vanish, so both of its alerts stay silent for good.
- **Fix:** The alert `PlacewellBackupOff` fires if the backup ran within the last day and has been off for 15 minutes.
- **Cost:** A `backup stop` that was meant raises one ticket.
- **Test:** `TestARuleNoticesThatTheBackupHasEnded` checks that the rule is there. Prometheus's `promtool test rules` showed once that it fires, that it ends
  after a day, and that a change of the leading manager does not set it off.
