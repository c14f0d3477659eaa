# A module's last replicas left the routes while they could still answer

- **Found by:** the trial, once with `faults-machines.json` and once, in CI, with `faults-short.json`.
- **How it showed:** Requests that touched no faulty machine failed with "no reachable replica", which broke "a machine fails only what touches it". Both times,
  faults had struck the two machines that ran one module. One or both had lost only the managers.
- **Cause:** The manager keeps a silent machine among the peers if it has a module's last replicas. But the planner made its shapes from the present machines
  alone, so at its next step those replicas had no shape, and left the routes. Until a repair had made room, calls had nowhere to go, and their refusal named no
  machine.
- **Fix:** The planner gives the modules that only absent machines serve a shape with no share. Their replicas answer until their leases end, and a refusal
  names them. A replica on a silent machine does not count as present, so calls still wait for one that is starting.
- **What failed:** Making calls wait for a repair that has yet to make room: the module that must stop for it may be waiting for those very calls, and the
  repair would stall until their deadlines. Excusing such failures in the checker.
- **Cost:** Calls already sent to a frozen last replica wait 8 s, and not 3 s, before they end as unknown.
- **Test:** `TestLastReplicasStayInTheRoutesUntilAnotherServes`, and `TestAFaultTakesEveryReplicaOfAModule` on real processes, where 110 and 158 requests broke
  the check before the fix. The trial that failed in CI then passed 12 runs of 12 on a busy host, and a cut or pause of three machines of six passed 12 of 12,
  against 5 of 6 before.
- **Notes:** The first failure passed on a rerun, and was left with a guess at its cause. The guess was right, and the same bug then failed CI. Which machines
  hold a module depends on measured costs, so the seed does not repeat it.
