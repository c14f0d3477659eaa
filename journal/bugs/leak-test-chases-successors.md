# The test of leaking replicas chased their successors

- **Found by:** `TestReplicasThatLeakAreReplacedInTurn`, which timed out once at a load average of 200.
- **Cause:** The test grew each replica by 20 MiB a request, until two had reached 420 MiB. A replica is replaced at about 400 MiB. If the last request
  was late, the replica went first, and the test began again with its successor. With a delay of 8 s put before that request, it chased successors in
  six runs of eight, and took up to 90 s where 17 s is usual. The timeout itself did not recur, so this cause is likely and not proved.
- **Fix:** Each request names its process, and the test requires that both first processes go. An earlier fix grew each in one request, and so left gradual growth untested.
- **Notes:** A process reports its growth again only after another 5%. So one that stops growing less than 5% above the size for replacement could stay. That is [now fixed](growth-within-a-step-unreported.md).
