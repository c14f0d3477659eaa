# `restore store` into PostgreSQL expired the keys that it had just restored

- **Found by:** a model trying to break the fixes. No release had it.
- **How it showed:** The servers started on an empty database with their old directories, and the restore followed at once. 20 retries ran again.
- **Cause:** A server that had not seen the database empty took the new shard for the old one gone back, and moved its time up to the old one's.
- **Fix:** As for [late-postgres-server-expires-new-keys](late-postgres-server-expires-new-keys.md).
- **Cost:** That server still notes a loss, so the restored answers may be `unknown`.
- **Test:** `TestAServerThatReturnsLateAfterALossAgesNoRecord`.
