# After a restore that forgot the shards, `shard add` refused the intact store

- **Found by:** a model testing recovery.
- **How it showed:** A PostgreSQL shard's servers were lost with the managers. After `restore managers --forget-shards`, `shard add` of new servers on the
  intact database said that a later store had replaced it, and to start them empty.
- **Cause:** [An earlier fix](restored-managers-ignore-store-added-after-forget.md), never released, logged the date as the generation that was given up.
  That was meant for the nodes' word, but the operator's was judged by it too.
- **Fix:** The date has its own record, which applies only to the maps that nodes report.
- **Cost:** None.
- **Test:** `TestOnlyTheOperatorLeadsManagersBackToAForgottenStore`.
