# A restore let a plain rollback go back twice

- **Found by:** a model testing the operator's tools.
- **How it showed:** One engineer rolled back and restored the store. A colleague's `rollback`, 18 s after the first, went on to the build before the good one.
- **Cause:** A restore starts the serving build again as a new version, and only the serving version was asked whether it was a rollback.
- **Fix:** The question passes over the versions that restores and recoveries have made. A repeated rollback drops waiting deploys, and now spares such a version, since nothing else would serve.
- **Test:** `TestARollbackIsRememberedThroughARestore`.
