# `replace` by another name of the new server cost a replica

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** The old member lost its seat, and the new one was never counted.
- **Cause:** The new server signs its messages with its own name, and nothing compared the two.
- **Fix:** `replace` refuses first, and gives the server's own name.
- **Cost:** None.
- **Test:** `TestReplaceRefusesAnotherNameForTheNewMember`.
