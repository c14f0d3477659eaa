# One broken machine got every deploy dropped

- **Found by:** a model testing placement and rollouts on a real cluster.
- **How it showed:** `open` failed on one of five machines, and every deploy ended with "a module cannot start on node3".
- **Cause:** A module was measured on one machine, and its failure there was taken for a failure everywhere.
- **Fix:** The planner moves a failing module that has no other copy, until it has failed on three machines or on all that may run it. A machine on
  which something has failed measures nothing that a sound one can.
- **Cost:** A build whose module starts nowhere is dropped after up to three tries of `open`.
- **Test:** `TestOneBrokenMachineDropsNoVersion` and `TestAModuleThatStartsNowhereStillDropsItsVersion`.
- **Notes:** The copy is moved and not doubled, so `MaxReplicas(1)` holds. The judge of readiness needed no change.
