# A reset in the middle of a move had to be given twice

- **Found by:** the store's simulation, whose episode `recover-giver` failed in 12 of 60 seeds, at c52af5d too. It now fails in none.
- **How it showed:** One of several givers was lost, and `shard reset` succeeded. When the others had finished, the new shard was reported as damaged.
- **Cause:** A reset mended only the shards that showed as damaged, and a taker shows that only once no giver is at work.
- **Fix:** A reset ends by giving every taker the slots that no giver keeps.
- **Test:** `TestOneResetMendsAMoveThatHasLostOneOfItsGivers`.
