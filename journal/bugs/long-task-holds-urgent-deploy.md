# One running task kept an urgent deploy in the queue

- **Found by:** a model using the product as a new user would.
- **How it showed:** `deploy --urgent` stayed queued for as long as an attempt of the version before last ran, which could be two hours.
- **Cause:** Only a rollback, and the deploy after one, could start beside an older version's drain. `--urgent` affected only the CPU budget.
- **Fix:** An urgent deploy starts early in the same way, and so does any deploy that is queued ahead of it. It still waits for a verdict that is due, and while three older versions have work.
  The simulation's rule of two versions now allows for that, and a fifth of its deploys are urgent.
- **Test:** `TestAnUrgentDeployAndThoseAheadOfItWaitForNoDrain`.
