# A binary that was overwritten during a deploy was sent under another's description

- **Found by:** a model testing situations from public bug reports, by reading. Nobody saw it on a cluster.
- **Cause:** `deploy` read the path three times: to describe the binary, to name the deploy, and to send it. A later deploy of the first bytes would then have started nothing.
- **Fix:** It hashes and sends a private copy, and fails if the original changed while it was being described. The original is what runs, since the temporary directory may forbid that.
- **Test:** `TestADeploySendsTheBinaryThatItInspected`.
