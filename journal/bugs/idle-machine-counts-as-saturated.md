# idle-machine-counts-as-saturated

**Found by** a model that read the change. It was never released. On real processes, an idle node refused 186 of 750 requests, and ignored
connections for a second. The load was ten bursts of 65 requests to a route that sleeps, beside two clients with open connections.

**Cause.** The gateway reads its cores only once responses are acknowledged late. To meet a surge sooner, it took the first reading after a pause
for saturation, whatever that said. Linux delays an acknowledgement by 40 ms, and 20 ms confirm a surge. So any 17 new requests could start a hurry.

**Fix.** The guess is deleted. Only measured ticks say that the cores are saturated.

**Cost.** A surge at a machine that was under 80% busy is met up to 50 ms later.

**Test.** `TestABurstAtAnIdleMachineIsNoSurge`.
