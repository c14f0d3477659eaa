# A declared sentinel was silently missed in another process

Found by a model that read how sentinels are named.

**What happened.** A loop declared sentinels whose text held the host's name or the process's ID. `errors.Is` found them after a local call, and said false after a remote one.

**Cause.** The sentinels of one loop are told apart by their text, so the receiver did not know the name that it was sent, and ignored it.

**Fix.** Half of the name now identifies the loop. An unknown name from the target's own loop raises the alarm, which says to give each sentinel its own line. `TestErrorsMeanTheSameInAnotherProcess` tests it.
