# A key that was slow everywhere was refused by all its owners

- **Found by:** a model that tested [the limit on slow replicas](../slow-replica.md), before any release had it.
- **Cause:** One key's calls waited for 500 ms wherever they ran. Its owner looked slow and passed them on, and so did the next three. A router tries only four peers, and for a key always the same four.
  On ten machines most replicas stayed quick, so the limits stood.
- **Effect:** Over half of that key's requests failed after 3 s, and some for other keys, beside idle machines.
- **Fix:** A replica may decline only in a router's first round, which a flag in the call shows. So the limit cannot fail a call. A replica to which calls keep coming back lifts its limit for 30 s, and twice as long each time.
- **Test:** `TestAKeyThatIsSlowEverywhereFailsNoCall` and `TestAReplicaWhoseCallsComeBackIsExcused`.
