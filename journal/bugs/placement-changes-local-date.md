# Placement changed a date

- **Found by:** a model that read the manual, which said that `Local` means the receiver's zone.
- **How it showed:** With one node in Tokyo's zone and one in New York's, a handler passed midnight of 2 May to a method, which printed 1 May. In one process it printed 2 May.
- **Cause:** Each process took `time.Local` from its machine, and the runtime chooses the machine.
- **Fix:** A node starts each process with `TZ=UTC`, whatever its own environment has. A program that wants another zone sets `time.Local`, which is then a part of its version. The same two nodes now print 2 May.
- **The option that lost:** A local time could travel with its offset. That breaks no program, and mends this call. But `time.Now().Day()`, `time.Unix` and `AddDate` in the method would still depend on its machine.
- **Cost:** A program that relied on its machines' common zone must name that when it is rebuilt. A build of v0.8.0 keeps its machine's zone, since otherwise its dates would change, node by node, during the upgrade.
- **Test:** `TestAProcessRunsInUTCWhateverItsMachinesZone`, which was seen to fail without the fix.
