# A second build with the library of v0.5.0 skipped its check

- **Found by:** a model following a lead that a gateway's `Others.HasV05` may be out of date, and shown on real processes.
- **How it showed:** A build of this release stored an `unknown` key. A build of v0.5.0 that calls `Settle` was then rightly refused. But after one that does not call it, the same
  build was accepted, and its `Settle` returned false for that key.
- **Cause:** The check takes any kept build of v0.5.0 to mean that no later format has been written. That holds only if the build was there first.
- **Wrong guess:** Keeping `HasV05` up to date would not help, since the keys from before that deploy are in the later format all the same.
- **Fix:** The managers remember that such a build came after a later format, and go on checking until one is deployed with `--allow-breaking`.
- **Cost:** That consent may be asked for after the keys have expired.
- **Test:** `TestOneBuildOfAnEarlierLibraryDoesNotExcuseTheNext` failed before the fix.
