# harmless-burst-is-refused

**Found by** a model that read the change. It was never released. On real processes, a node with almost no work refused 186 of 750 requests, and made
connections wait a second. The load was ten bursts of 65 requests to a route that sleeps, beside two clients with open connections.

**Cause.** To meet a surge sooner, the gateway acted on two signs that prove nothing. It took its first reading of the cores after a pause for
saturation, whatever that said. And it took responses that were 20 ms late for a backlog, though Linux delays an acknowledgement by 40 ms.
So about 17 new requests could start a hurry.

**Fix.** Both guesses are deleted. A surge now needs the same evidence as any backlog, and only skips the wait of 120 ms.
Deleting the first alone still left about 45 refusals in 750 while other processes kept the cores busy. Without both, there were none in 3,000 on cores that were never idle.

**Cost.** A real storm is met 25 to 50 ms later. [The check](../check-overload.md) has the rig's figures.

**Tests.** `TestDelayedAcknowledgementsMakeNoBurstAnOverload`, `TestASurgeIsMetAtTheFirstLateness` and `TestABurstIsNoOverload`.
