# A check of zones

A model that wrote none of this code read it and tried it. The verdicts are model-labelled, and the host was shared.

## Found

- [A stall of the managers and the store made every gateway refuse](bugs/stalled-servers-isolate-every-zone.md).
- [A lost zone's survivors regrouped into an outage](bugs/survivors-regroup-into-an-outage.md). Two parts are open.
- [`restartable` could name a whole group](bugs/restartable-takes-a-majority.md).
- [The forecast said "survives" falsely](bugs/forecast-falsely-survives.md).
- [Every zone could be drained](bugs/every-zone-drained-at-once.md).
- [A zone could be evacuated on missing figures](bugs/zone-evacuated-on-missing-figures.md).
- [A starved store did not ask for hosts](bugs/starved-leader-looks-idle.md).

With two zones, the one without most managers cannot tell the other's silence from being cut off. It refuses after 2 s, and not at its lease's end.

## Held

- Nine machines of v0.6.0 in three zones were upgraded by following `restartable`, and then restarted again with their servers. A zone was then drained,
  with the leading manager killed 0.7 s after the command began. None of 47,755 requests failed, and some gateway always passed its health check. This was one light run.
- `faults-zones.json` passed once with `--strict`, after the change to isolation and before those to the planner. The cut-off zone failed 0.40 s of traffic.
- Nothing was run at peak, and overload's effect on evacuation was only read.

## The tests' CPU

Under `-race`, the manager's tests took 241 s of CPU at ad56123 and 245 s with zones. The planner's took 1,098 s and 1,366 s. Its slowest new test has gone
from 117 s to 67 s, and this check's tests add 38 s.

## The author's edits to tests

`TestANewLeaderAwaitsTheModuleOfARestartingNode` became a plain assertion, which is stricter. The balancer's and the placer's tests changed only in their
setup. The regrouping test's move from 15 s to 25 s was a weakening, so 15 s is checked again, as an expected failure.

This check edited three tests, and none of their assertions. `TestEachZoneHoldsEveryModuleThatItCan` gives two of its fleets a tenth of the search
that they had. A batch test's idle machines report 0.1% of CPU, since 0 now means unknown. The drain test waits for the first forecast.
