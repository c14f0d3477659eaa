# A loss of power turned a new spare into an unused server

- **Found by:** a model testing replication and healing.
- **How it showed:** A replaced manager became a spare, lost power 3 s later, and came back bound to its first list of members.
- **Cause:** The file that records the list as outgrown was never synced.
- **Fix:** It is replaced atomically and synced, with its directory.
- **Cost:** None.
- **Tests:** `TestASpareSyncsTheListThatItHasOutgrown`.
