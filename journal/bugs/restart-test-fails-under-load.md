# A test of restarts failed on a busy machine

- **Found by:** a model running the store's tests beside load. `TestRestartsLoseNothing` failed in 1 of 5 runs at a load average near 200.
- **How it showed:** Operations gave up after 10 s, while the test was restarting every server of the shard.
- **Cause:** The test allowed no operation to fail, and so required three stops in turn and a start to take under 10 s. Timing each step showed no
  stall: a stop took up to 1.2 s, and replaying the log 2.5 s under the race detector. In the failing run the whole took 12 s.
- **Fix:** The test was wrong. While it has every server down, an operation may use up its time. Any other error still fails it, every client must
  be served again, and the check of linearizability covers the operations whose outcome is unknown.
- **Cost:** None.
