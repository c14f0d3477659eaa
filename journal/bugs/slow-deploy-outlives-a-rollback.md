# A deploy that uploaded slowly went out after a rollback

- **Found by:** `TestBadReleasesAreRolledBack` on a busy host. A deploy that was commanded 12 s before an automatic rollback was not dropped, and served after it.
- **Cause:** A rollback dropped only the deploys that the managers had queued. So the fate of a deploy depended on how long it took to build, upload and [copy its binary](compression-held-up-a-download.md).
- **Fix:** The command notes the next version number before it does anything else. If a rollback has that number or a later one when the deploy arrives, the managers record the deploy as dropped.
  It gets a version, and not only an error, so that a repeat with the same `--id` reports the same end.
- **Limits:** A leader or a command of v0.8.0 drops only what is queued. A repeated `rollback` makes no version, so it too drops only what is queued.
- **Tests:** `TestARollbackDropsADeployThatHasNotArrived`, which holds the command up with a pipe, and `TestARollbackDropsADeployThatBeganBeforeIt`.
