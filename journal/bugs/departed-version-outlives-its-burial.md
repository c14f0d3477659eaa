# A version that left ahead of an older one was declared gone while it was still leased

- **Found by:** the rollouts' simulation, at seed 3784, once urgent deploys had changed its histories. The failing steps had no urgent deploy.
- **How it showed:** After a rollback and its fix, the rollback's version left while an older one still drained. It was fenced 6 ms later and declared gone, though two nodes still ran it under a lease.
- **Cause:** There were two. A node whose last status was from before the version started was taken not to have it. And the retirement waited for the exit of the oldest version only.
- **Fix:** A node may have a version until it has named a later one without it. A retirement waits for the exit, or the lease, of every version that it declares gone.
- **Test:** `TestPromises`, with `-seeds 5000`.
