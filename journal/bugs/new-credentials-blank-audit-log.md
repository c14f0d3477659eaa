# A restore under new credentials blanked the audit log's arguments

- **Found by:** a model testing credentials. It was never released.
- **How it showed:** After a restore with `--former-credential`, each earlier entry kept only its first word.
- **Cause:** The arguments are sealed, and only settings were sealed again under the new key.
- **Fix:** A leader that has the former credential seals the audit log and the history's quotes again, 20 entries to a commit.
- **Cost:** A full log takes 5,000 commits in the background. The managers must keep the flag until then.
- **Test:** `TestTheAuditLogOutlastsAChangeOfCredentials`. It was seen to fail without the fix, and passed 20 times under load.
