# Settings from before v0.7.0 stayed readable in a manager's files

- **Found by:** a model that read the manual, which admitted it.
- **How it showed:** After the upgrade had encrypted the settings, a search of a manager's directory still found the clear ones. So it would the errors of programs that v0.7.0 had quoted.
- **Cause:** The log keeps its last files, and reuses older ones without clearing them. A quiet log may never overwrite them. The state's tables also keep a former value until they are merged.
- **Fix:** The entry that raises the format marks a state that has had a deploy. Each manager that sees the mark merges its tables, begins a new log file, and removes all earlier ones as soon as no follower needs them. It does so once in each run, so a crash or a copy from another manager only delays it.
- **Cost:** Such a manager rewrites its small state once after each start.
- **Out of reach:** Earlier backups, a state that a replaced manager has set aside, and the freed blocks of the disk.
- **Test:** `TestWhatAReleaseStoredOpensWhole` now searches the files of each released disk, and then restarts from them. It was seen to fail without the fix, and passed 20 times under load.
