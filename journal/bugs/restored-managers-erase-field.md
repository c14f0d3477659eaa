# Restored managers swept a field out of a healthy store

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** Managers from before a field was added again took its form for an old one, and swept it.
- **Cause:** Their catalog knew nothing of the later version.
- **Fix:** Restored managers keep every older form of the serving build for good.
- **Cost:** A field that was being removed at the backup stays in each record until a `Put` or `Delete`.
- **Test:** `TestRestoredManagersDropNoOlderForm`.
