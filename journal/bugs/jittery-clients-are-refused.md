# jittery-clients-are-refused

**Found by** a model that read the change. It was never released. On the rig, clients without keep-alive, whose packets were delayed by up to 30 ms at random,
had every request refused for 10 s, at a load that the machine could hold.

**Cause.** A handshake was late if it took 5 ms longer than its client's quickest, and over such a network nearly all do. One busy moment then began a hurry.
The gateway refused everything while handshakes were late, even on idle cores, and those refusals prolonged the hurry.

**Fix.** Outside an overload the gate slowly learns how late handshakes usually are, and allows twice that. It refuses everything only while its cores are saturated.
The same load then drew no refusal.

**What remains.** Learning takes about a second for each 50 ms of jitter. When 128 such callers began at once and saturated a machine, about 200 requests were refused in the first two seconds.
In one run of two, attempts began to time out after 20 s, with no refusal. The single client may have run out of ports, but we did not confirm that.

**Tests.** `TestClientsOnAJitteryNetworkAreNoStorm` and `TestAGatewayWithIdleCoresServesHoweverLateHandshakesAre`.
`TestManyClientsThatConnectAtOnceAreNotRefused` shows what remains, as an expected failure: 62 of 250 new clients are refused.
