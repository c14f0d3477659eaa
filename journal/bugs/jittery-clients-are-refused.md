# jittery-clients-are-refused

**Found by** a model that read the change. It was never released. On the rig, clients without keep-alive, whose packets were delayed by up to 30 ms at random,
had every request refused for 10 s, at a load that the machine could hold.

**Cause.** A handshake was late if it took 5 ms longer than its client's quickest, and over such a network nearly all do. One busy moment then began a hurry.
The gateway refused everything while handshakes were late, even on idle cores, and those refusals prolonged the hurry.

**Fix.** Outside an overload the gate slowly learns how late handshakes usually are, and allows twice that. It refuses everything only while its cores are saturated.
The same load then drew no refusal.

**A second fix.** That learning takes about a second for each 50 ms of jitter, so 128 such callers who began at once still had about 200 requests refused.
The machine's own queue keeps packets in order, and a jittery network does not. So a handshake that the one before it has overtaken now raises the allowance at once, by up to 15 ms, and ends the run of late ones.
The first form took any sudden rise for that, and so missed storms in four tests. The lateness must have fallen just before.
Connections that are accepted in one batch do not count, as `TestHandshakesThatAreAcceptedInBatchesHideNoStorm` shows. So a very busy node may still learn only slowly.

**Cost.** In three traced storms, the allowance was at most 4 ms when the gateway began to refuse.

**What remains.** A dozen handshakes can look like a queue by chance. In the test's model, with 200 seeds for each of 20, 50, 100 and 300 ms of jitter, 6 starts of 800 had refusals.
The second fix was not run over a real jittery network. In one earlier run of two, attempts began to time out after 20 s, with no refusal. The single client may have run out of ports, but we did not confirm that.

**Tests.** `TestClientsOnAJitteryNetworkAreNoStorm`, `TestAGatewayWithIdleCoresServesHoweverLateHandshakesAre` and `TestManyClientsThatConnectAtOnceAreNotRefused`.
The last was an expected failure, and now has more jitters. It passed 20 runs beside a CPU load.
