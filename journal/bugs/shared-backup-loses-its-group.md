# A shared backup directory lost its group

**Found by** a model that tried to break the fix for a command's umask.

**How it showed.** The target had the set-group-ID bit and the operators' group, and the servers' user was not in that group. An operator's
`backup verify` and `restore store` failed with "permission denied". v0.7.0 did not have the bug.

**Cause.** That fix set each new folder's mode. Linux clears the bit when the caller of `chmod` is outside the folder's group, so everything below
the folder got the servers' own group.

**Fix.** Such a caller leaves a shared folder's mode as it was made.

**Cost.** Its umask then applies to those folders, as in v0.7.0. No tester has tried this fix.

**Test.** `TestAServerOutsideADirectorysGroupKeepsItShared`, which shows the bug only as root. Its first form passed without the fix, since it looked at
the inner folder, which gets the bit again with the wrong group. Kept capabilities were a wrong guess at the reason.
