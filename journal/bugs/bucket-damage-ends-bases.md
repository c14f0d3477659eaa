# A byte that rotted in a real bucket was never mended

- **Found by:** a model testing clients and connectors.
- **How it showed:** SeaweedFS checks its own disks, and broke off each answer for a damaged object. The shard shipped no new base, the backup read "1 s old", and it could not be restored.
- **Cause:** Only an absent object or a wrong checksum counted as damage.
- **Fix:** An object is also damaged if five reads break off, stall or get a server's or disk's error, the label can then be read, and a sixth fails too. Every reader goes by that rule.
- **Cost:** A link that is bad enough can cause a needless base.
- **Test:** `TestAnObjectThatNeverArrivesWholeIsDamaged`.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.
