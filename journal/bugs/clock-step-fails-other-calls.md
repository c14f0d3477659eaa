# A step of the clock failed other calls

- **Found by:** a model testing calls.
- **How it showed:** After a step of 3 s, calls with a deadline of 2 s expired on arrival for good.
- **Cause:** Deadlines with and without a monotonic reading were stamped on different clocks, which spoiled the connection's offset.
- **Fix:** A stamp is made from the time that is left.
- **Cost:** One more reading of the clock for each remote call with a deadline.
- **Test:** `TestAStampFollowsTheTimeLeft`.
