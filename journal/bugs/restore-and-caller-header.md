# Restores and a change of `CallerHeader`

Two leads from a model testing recovery. Both were checked by reading the code only, and nothing was changed.

- **`recover` loses a key's binding, and the header then changes.** The retry runs again. The binding is one of the key's records, so this is the
  documented cost of losing a key. Under the same header, the caller's own record still answers.
- **Restored managers forget what they knew of gateways of v0.5.0.** They go by the backup's date for the last such gateway, and forget a later change of the header.
  So a key could run again if the backup was taken during the upgrade of the nodes and the header changes within the keys' life, or if a node of v0.5.0 joins after the restore.
  Starting the wait again at each restore would refuse, for 12 hours, the deploy of the very build that served before it.
