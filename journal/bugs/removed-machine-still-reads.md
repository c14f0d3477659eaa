# A removed machine could still read data

- **Found by:** a model, in an earlier round.
- **How it showed:** Its disk rejoined with no token, since its certificate stayed valid.
- **Fix:** Its case passes on the rebuilt code, in which `remove` revokes the machine's certificates at every member.
- **Test:** `TestARemovedMachineIsShutOutEverywhere` in `e2e`.
