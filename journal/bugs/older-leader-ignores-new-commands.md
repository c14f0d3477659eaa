# older-leader-ignores-new-commands

**Found by** a model testing the upgrade, as a lead, and then shown with managers of v0.5.0. `remove` took the machine off the list without
revoking it, and failed with "no operation 40". `deploy --urgent` and `--expect-change` were ignored.

**Cause.** Only an upgraded leader refused these during an upgrade. An older one drops the fields that it does not know.

**Fix.** The client refuses them in the same words, by the release that the leader gave on the connection that would carry them.

**Cost.** None. A rollback still gets through, and an older leader restores the earlier settings with it, whose names the command prints.

**Test.** `TestAnOlderLeaderIsNotSentWhatItWouldIgnore` covers the deploys. `remove` and `revoke` were checked only on real processes, since a test's server always greets as this release.
