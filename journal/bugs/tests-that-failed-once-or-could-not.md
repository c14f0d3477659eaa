# Tests that had failed once, or could not fail

A model listed these from the journal. The findings are model-labelled, and all runs had four cores of a busy host.

| Test | Cause | Change |
| --- | --- | --- |
| The audit missed `countdown-keeps-blue`. | The first guess was too few nodes, but it has 51. By reading, followers that hear of a cut early pass on loose bounds, so no gateway opens early enough to be a witness. | `TestGatewaysHearLateFromFollowersThatHaveJustHeard` silences them sooner. It found 5 violations in 5 cuts with the sabotage, and none in 16 without. An earlier run with the sabotage was given too little time to reach a verdict. |
| `TestConnectionsAreCutWhileDatagramsPass` | A connection whose calls go as datagrams is silent. One cut met its first packet after 5.2 s, and used to last 5. | A fault's time counts from its first packet. |
| `TestProcessRestartedOnAnotherVersionsPort` | It restarted processes until chance swapped their ports, while leases ran out. | Three set restarts swap them. A starved host can still outlast the leases. |
| `TestRepliesDroppedBehindAProxyThatRetries` | Starved gateways refuse its repeats as overload, as they may. It passed 25 runs of 25 on two busy cores, and failed in that way in its second run on one core that 40 spinners took for 2 s in every 5. The first guess was its proxy's impatience. | None, since it needs only cores of its own. Sending a refused repeat again eased the test, and was taken back after a review. |
| `TestGatewaysHearLateFromFollowers` | It watched only the log of the manager that led before the deploy. On two busy cores it failed again in the same way, though the deploy succeeded. In the next such run, the lead passed during both deploys. | It watches every manager's log. Such cores are still too slow for it to finish. |
| `TestLayouts` | It excused any earlier request that was fenced. | The request's version must be below the floor. |
| `knownbug.ExpectRace` | It never failed. | It is deleted. Its one user gave the same result in 10 runs of 10. |
| `TestEveryStepIsSafeAndTheMoveEnds` | Its skip only discarded a draw, but it would have passed if every move were stuck. About half are. | It draws until the modules are packed, and some move must arrive. |

The failures of `TestLoseAShardAndRestoreTheStore` and `TestADeployWaitsOutAnOverload` are still only presumed to come from starved cores.

A later attempt on `TestRepliesDroppedBehindAProxyThatRetries` had the gateways log each refusal. The test's own abandoned first tries make the first gateway begin to refuse at once, several times in a run, with no added
load on a busy host. On a starved core that gateway then refuses requests, but the test drops those replies. It fails only if the second gateway refuses, and that one never did, in nine runs with up to 60 spinners on one core.
So the cause of that refusal is still presumed.
