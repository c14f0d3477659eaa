# The upgrade left the quotes of v0.7.0 in the clear

- **Found by:** a model testing credentials.
- **How it showed:** A password that a failed start had quoted under v0.7.0 stayed in a viewer's `history`, in new backups and in the managers' files.
- **Cause:** Only marked text is sealed, and v0.7.0 marked none. That held for the audit log's arguments too.
- **Fix:** Until the format is raised, a leader marks each rollout's reason and evidence, and each plan's causes of crashes, from the first colon on. After it, the leader marks the audit log's arguments, and only then has the files scrubbed.
- **Cost:** A viewer no longer sees the runtime's own words after that colon, for rollouts from before the upgrade.
- **Test:** `TestAnUpgradeSealsWhatThePreviousReleaseQuoted`. It was seen to fail without the fix, and passed 20 times under load.
