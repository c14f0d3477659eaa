# A test of the drain failed under load

- **Found by:** a run of `.ci/run`, at a load average of about 50.
- **How it showed:** In `TestBlueStaysUntilDrained`, the rollout ended although one machine had a request in flight.
- **Cause:** Probably that machine's lease of one second lapsed, and a drain does not wait for such a machine. Pausing the test's process did not
  reproduce it, so this is from reading the code and the log.
- **Fix:** The test uses a lease of ten seconds. It passed 20 of 20 runs beside other load, but so did the old test.
- **Cost:** The test takes about 13 s and not 2 s, because its machines stand for v0.5.0, whose cut waits for a lease.
- **Notes:** About 30 other tests of the managers use the short lease.
