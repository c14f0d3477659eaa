# A command that root ran shut the servers out of the backup's directory

- **Found by:** a model reading the code.
- **How it showed:** Under umask 077, `backup start` wrote a label that only its own user could read, and a shared directory was not shared. A restore by root could also leave `histories/` as root's alone.
- **Cause:** Objects took the umask and the user of whichever process put them.
- **Fix:** Their modes ignore the umask, and root gives what it puts to the owner of the chains.
- **Cost:** The group of a set-group-ID directory can now write what it could only read under umask 022. Root lists the directory's top for each object.
- **Not changed:** A directory that `backup start` has to make is its user's, since nothing names the servers'. The command then fails with their error.
- **Test:** `TestTheUmaskShutsNobodyOutOfADirectory` and `TestWhatACommandPutsInADirectoryIsTheServersUsers` failed without the fix. The second shows the bug only as root.
