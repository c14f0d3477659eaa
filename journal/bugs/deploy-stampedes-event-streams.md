# A deploy ended every event stream in one second

- **Found by:** a model trying public reports of other systems.
- **How it showed:** Two machines held 3,000 idle streams each, whose opening took 3 ms of CPU. After a good deploy they all came back at once, and 646 and 829 bookings on another route failed.
- **Cause:** Every process closed `Draining` at the cut, and cancelled its streams 3 s later.
- **Fix:** A stream is told in one of 256 waves, over 10 ms for each stream that its process has open, and at most 45 s. Spreading only the cancellation would have left the handlers that watch `Draining`.
  A fixed spread would have slowed every deploy with one stream. The cost is that a bad version's streams last up to 45 s longer after a rollback. At first every request waited for a wave, so one that asked after the cut did not
  find `Draining` closed. `TestARollbackOvertakesADrainAndADeploy` caught that.
- **Test:** `TestStreamsEndOverATimeThatGrowsWithTheirNumber`.
