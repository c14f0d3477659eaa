# A restart for a deadlock kept a healthy module down for half a minute

- **Found by:** a model testing the control plane, as a lead.
- **How it showed:** A handler deadlocked on every replica. When its process was replaced, a `MaxReplicas(1)` module in it was down for 32 s, and 287 requests failed.
- **Cause:** Calls went on entering the deadlock until the replacement. The process then waited for each until its `Timeout`, and the module's successor waited for the process.
- **Fix:** A process with such a module refuses the stuck calls from one `Timeout` before it asks to be replaced, so it has none to wait for. If the
  old calls return, it takes calls again.
- **Not taken:** Closing that module ahead of the others would refuse it to the requests that are still running there.
- **What is left:** The module is still down for as long as any other request of that process runs, and for part of a `Timeout` that is over two minutes.
- **Cost:** For that last `Timeout`, such a process does not notice that a hung dependency answers new calls again. It is then replaced.
- **Test:** `TestAProcessWithAnOnlyCopyHasNoCallToWaitForWhenItIsReplaced`.
