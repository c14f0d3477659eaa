# A node with an emptied directory overlooked its predecessor's process

- **Found by:** a tester, which is a model.
- **How it showed:** A node was killed, its process was paused while it closed, and the node returned with an empty `--dir`. `OlderVersionsGone` became true, and the woken process wrote 5,001 rows.
- **Cause:** The managers take a node's word for an earlier one with the same address and boot. But the node knew of earlier processes only by the lock files in its directory.
- **Fix:** A lock's name has a hash of the node's address and network namespace. A starting node looks at the lock descriptor of every process in /proc, and opens those with its hash,
  which works for a file that was deleted or moved. The wait for a module with `MaxReplicas` uses the same locks, so it is fixed too.
- **Not taken:** A file in /dev/shm or /tmp can be cleaned away, or be private to one run of a service. Treating such a node as a namesake would make each emptied disk wait for `placewell remove`.
- **Cost:** One `readlink` for each process on the machine when a node starts.
- **What is left:** The directory is still the only trace if the killed node ran v0.9.0, if there is no /proc, or if the new node cannot see the process, as under another user or in another PID or network namespace.
- **Test:** `TestANodeKnowsOfEarlierProcessesAtItsAddressWithoutTheirDirectory`.
