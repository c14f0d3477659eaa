# A client that only posts kept its path through a follower

- **Found by:** `TestAClientThatOnlyPostsFindsANewLeader`, which once waited a minute in vain for its first receipt, on a host whose servers were slow to answer.
- **Cause:** A search that the leader answers late ends with a path through a follower, which takes no posts. Only an operation made the client look for the direct path again,
  and a client that cannot post sends none. Its gateways then made the writes themselves, so each keyed request took a round trip more.
- **What is not shown:** The failed run logged no paths, so we read this cause from the code. Commits that took over 100 ms for the whole minute would have failed the test too.
- **Fix:** Asking for the path to post on also watches it.
- **Test:** `TestAClientThatOnlyPostsLeavesAPathThroughAFollower`.
