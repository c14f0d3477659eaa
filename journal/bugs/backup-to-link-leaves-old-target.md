# A backup to a link left the old backup in its target

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** `backup` said that it wrote, and replaced the link by a local file.
- **Cause:** The new file was renamed over the path.
- **Fix:** A link is followed. A link to nothing, and anything but a regular file, is refused. `traffic` and `profile` write in the same way.
- **Cost:** None.
- **Test:** `TestABackupGoesThroughALinkAndReplacesOnlyAFile`.
