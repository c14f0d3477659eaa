# Managers that were founded again believed that they had no past

- **Found by:** a tester, which is a model.
- **How it showed:** The managers were lost with no backup, and `bootstrap` ran again while one machine was cut off. The new build was version 1 again, `OlderVersionsGone` was true at once,
  and the old build went on writing. That needed a lost store, or one that had seen only the first version.
- **Cause:** A past was inferred only from a version floor, in the store or on a node. A first version raises none, and a lost store has none.
- **Fix:** Founding again is a restore from a backup that holds nothing, so versions are numbered by the date and the flag waits for `remove --unlisted`. Each of three things makes it one:
  `bootstrap --again`, the file `founded-CLUSTER` that `bootstrap` and `restore managers` leave beside the signing key, and a shard map that a log which never had one takes from the store.
- **Not taken:** Going by the credentials' age, or by a file that `init` leaves and `bootstrap` uses up. Either makes an ordinary first cluster wait for an operator, if its credentials
  were made a day earlier or copied alone. An offline copy would also hold the unused file.
- **Cost:** Whoever wipes a trial cluster and keeps its credentials gets long version numbers, and must run `remove --unlisted`.
- **What is left:** Take a plain `bootstrap` with a key that has no such file beside it, a lost store, and every old machine cut off. Every byte that the command and the managers can read is then as it was
  at the first `bootstrap`, which must need no further step. So no rule can tell the two apart, and the manual says to give `--again`.
- **Tests:** `TestManagersThatAreFoundedAgainAwaitTheWordOfForgottenMachines`, and `TestBootstrapKnowsThatItsKeyHasHadACluster`, whose last step is the expected failure.
