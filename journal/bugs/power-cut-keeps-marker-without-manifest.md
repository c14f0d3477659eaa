# A power cut could leave a state that does not open

- **How it showed:** `TestInstallIsAtomic` failed in 6 runs of 40, once an installation reopened the database: the marker named a manifest that did not exist.
- **Cause:** Pebble makes a new manifest and then its marker, and syncs their directory only after both. The simulated disk keeps any subset of unsynced
  names. Every start and every new manifest had that window. We did not see it on a real file system.
- **Fix:** The directory is synced as soon as a manifest is created.
- **Test:** `TestInstallIsAtomic`.
