# A shared backup directory lost its group

**Found by** a model that tried to break the fix for a command's umask.

**How it showed.** The target had the set-group-ID bit and the operators' group, and the servers' user was not in that group. An operator's
`backup verify` and `restore store` failed with "permission denied". v0.7.0 did not have the bug.

**Cause.** That fix set each new folder's mode. Linux clears the bit when the caller of `chmod` is outside the folder's group, so everything below
the folder got the servers' own group.

**First fix.** Such a caller leaves a shared folder's mode as it was made.

**What that left.** The server's umask then applied to those folders. A model tried that on real processes, with the servers and the operator as two users. With a umask of 077, every command of the operator
failed with "permission denied". With 022 they worked, but the operator's two restores could not note that they had replaced the shard, and said nothing.

**Fix.** A shared folder gets its mode as it is made, under a umask of 007, and is never changed afterwards. The same run then passed with 077, and all three restores left their notes.

**Cost.** The umask is the process's, so another file that is made in the same microseconds gets 007 too. Folders that were made earlier keep their modes.

**Test.** `TestAServerOutsideADirectorysGroupKeepsItShared`, which shows the bug only as root. It now uses a umask of 077, and failed with the first fix. Its first form passed without the fix, since it looked at
the inner folder, which gets the bit again with the wrong group. Kept capabilities were a wrong guess at the reason.
