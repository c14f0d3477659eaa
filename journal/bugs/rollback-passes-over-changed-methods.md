# A rollback passed over a change of methods

- **Found by:** a model testing [the rule for marshalling methods](renamed-enum-empties-index.md). After a rollback over two builds, `List` gave 0 of 20 records.
- **Cause:** `state.StableMethods` vouches only for the build before, and was believed between any two that had it.
- **Fix:** Once a build has left the option out, each rollback fills the index for itself.
- **Cost:** Those rollbacks refuse reads of the index for a while. Restored managers may forget that a build left the option out.
- **Test:** The program now [numbers its methods](deploy-after-rollback-empties-index.md), with a new test. The old one was seen to fail, and passed 20 runs with the race detector on a loaded host.
