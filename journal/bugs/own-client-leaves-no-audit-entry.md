# A rewritten client left no true audit entry

- **Found by:** a model that read the manual, which admitted it.
- **How it showed:** A client of one's own froze placement, and the log had no entry. It could as well have read or written records, or given false words.
- **Cause:** The `placewell` command asked for its own entry, and every server worked without one.
- **Fix:** The rpc server shows each call of an operator to a witness before it runs. The witness describes the call from its bytes, and has the leading manager log that. A call that no table names is logged by its number, so a new operation cannot be forgotten. A command's connections share a random number, which puts its deeds in one entry. A false number only moves them to another entry of the same credential.
- **Without managers:** The leader's own commands fail if they cannot be logged. Other servers wait a second, save the deed on their disks, and keep trying to report it, through restarts. Refusing would end backups, logs and recoveries just when they are needed, so they refuse only a deed that cannot be saved. The file's room is reserved at the start, since a full disk is a common reason for the managers not to log. A disk that was full at the first start, or that copies on write, may still refuse.
- **Cost:** One more commit of the managers for each kind of request in a command. A leader of v0.7.0 takes no reports, and drops the deeds of an entry that it ends.
- **Tests:** `TestAClientOfOnesOwnLeavesAnAuditEntry`, which was seen to fail without the fix, and `TestADeedWaitsForItsEntryUnlessTheManagersAreAway`. Each passed 20 times under load.

At first the deed was only printed, and was lost if its server stopped. `TestAReadWithoutManagersIsAuditedThoughItsServerRestarts` showed that as an expected failure, and now passes.
`TestUnloggedDeedsOutlastRestartsAndATornLine` and `TestADeedThatCanBeNeitherLoggedNorKeptIsRefused` test the file.
Each passed 20 times under load.
