# A Job's update starved on a key that its own process kept busy

- **Found by:** a model testing the fence for jobs, as a lead.
- **How it showed:** Beside 4,000 updates a second of one key, a job's update of it took 104 ms on average and up to 1 s. Background work needed 3 ms.
- **Cause:** This was a regression from the fence. A job's writes are no longer combined with its process's others, but the store still gave the two one turn. So
  the requests spent the turn that the job had earned by losing, while the job read its permit.
- **Fix:** A job's run takes turns as a client of its own.
- **Cost:** The key waits for the job's second try, as it does for another process's, and for at most 25 ms.
- **Test:** `TestAJobHasItsOwnTurnBesideItsProcess` fails without the fix.
