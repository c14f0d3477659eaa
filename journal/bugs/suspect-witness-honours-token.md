# A replaced server with an old disk vouched for another old disk

- **How it showed:** Found by a model that read the rules of clean stops and moves together, and then scripted the run. A commit was lost in each seed tried,
  within the simulation's budget of faults.
- **Cause:** A witness must see every way in which the leaver comes to count again, so it must still have its seat. It judged that from its own log, even as a
  suspect. A former holder whose disk had gone back to before its move gave a token to the member that had missed the move. That member was then admitted
  without it, committed, went back to the disk of its stop, and was trusted on the token. The random runs never put these five steps in order.
- **Fix:** Only a trusted replica gives a token.
- **Tests:** `TestSimulationOfAFormerHolderAsWitness`, `TestRuleWitnessHonoursATokenOnce` and its mutant.
