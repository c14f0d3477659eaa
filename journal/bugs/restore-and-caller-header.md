# Restored managers let a change of `CallerHeader` run a key again

- **Found by:** a model testing recovery, as a lead. It was shown in the managers' tests, and not on real processes.
- **How it showed:** The managers were restored from a backup taken while gateways of v0.5.0 still served. They counted
  [the wait for those gateways' keys](old-gateway-runs-key-twice-after-new-caller-header.md) from the backup, so a change of the header was accepted while later keys were still kept.
- **Cause:** The log said when such a gateway was last seen, but not whether it had been seen to go.
- **Fix:** The managers log that every gateway is upgraded. A restore or recovery whose log lacks that starts the wait again.
  A leader that has heard from no node also refuses the change, since it used to assume the default `--keep-keys`.
- **Cost:** After such a restore, a build with another header is refused for 12 hours, even if it is the one that last served. Rebuilt with the backup's header, it can be deployed.
- **What failed:** Starting the wait again at every restore would put that cost on every cluster, for good.
- **Open:** A node of v0.5.0 can still meet a change of the header if the backup knows of neither. It may join after the restore although the header changed
  after the backup, or it may have come and gone after a backup of a fleet that was wholly upgraded. Each history leaves the same log and the same nodes as a
  harmless one, in which nothing changed and a node merely went back to v0.5.0. The only safe rule is to refuse both such nodes and such changes after every restore,
  and a fleet that is restored during its upgrade would then have no nodes.
- **Not a bug:** If `recover` loses a key's binding and the header then changes, the retry runs again. That is the documented cost of losing a key.
- **Tests:** `TestOnlyABackupFromTheMiddleOfTheUpgradeRestartsTheWaitForEarlierKeys` failed before the fix. The last step of
  `TestAChangeOfCallerHeaderWaitsForTheKeysOfEarlierGateways` is new. `TestRestoredManagersKnowOfALaterChangeOfCallerHeader` is expected to fail.
