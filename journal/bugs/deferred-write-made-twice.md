# A deferred write was made twice

This bug was on the main branch for ten minutes, and in no release.

**What happened.** A handler deferred a take, and called a method. That method's first call used the key, and so made the take. Its second call deferred a new write to the same key.
The method then reported to the handler that the take had not been made, and the commit made it again.

**The cause.** A method told which of its caller's writes it had made by looking for their keys among the writes that were still deferred. A key does not name a write.

**The fix.** It looks for the write itself. `TestDeferringChangesNoResult` found the bug at its 266th random program, and fails there without the fix.
