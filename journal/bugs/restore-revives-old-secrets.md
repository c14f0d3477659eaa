# Restored managers deployed the backup's secrets again

- **Found by:** a model that read the manual, which admitted it.
- **How it showed:** A key in the settings was rotated after the managers' backup. `restore managers` printed a warning, and in the same step deployed the build with the old key.
- **Cause:** The restore chose for the operator. A warning that comes as the deploy begins prevents nothing.
- **Fix:** If the backup's build has settings, the command needs `--config FILE` or `--keep-config`. With `--config`, it runs the backup's binary to check the file, and replaces
  the build's settings in the group's first command.
- **Option that lost:** Restoring with nothing deployed, and then deploying the build with the file. A restore of the store drops a queued deploy and queues the last build that served,
  so the old settings would have returned one step later.
- **Cost:** Scripts that restore such a backup need a flag. `--config` needs a host that can run the fleet's binary.
- **Not changed:** `recover` of the managers may forget the last deploy, with its settings. That is the loss that `--accept-data-loss` accepts.
- **Test:** `TestRestoredManagersBringBackNoSettingsUnasked`. The tests that restore managers with settings now pass `--keep-config`, and are otherwise the same.
