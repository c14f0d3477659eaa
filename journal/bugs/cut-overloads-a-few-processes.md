# A cut overloads a few processes for two seconds

- **Found by:** a model, in [a run on 600 machines](../valid-full-size-run.md) behind the proxy.
- **How it shows:** In the two seconds after the cut, the booking's p99 was 694 and 423 ms, against about 70 before and after. Quotes were slow too, and the other routes were not. No request failed.
- **What is known:** About 15 of the 168 new processes that held `routing` used 1.0 to 1.9 cores in those seconds, where 0.5 was usual. Their nodes used no more than before, so the work did not come from the proxy.
  The first guess was the owner of the hottest key, but no process with `inventory` was among the busiest.
- **Fix:** None is proved. On the rig, a new version's first calls [left their partners and opened spare links](../quieter-rollouts.md), which fits. That was fixed after this run, and has not been tried on real machines.
- **Test:** None.
