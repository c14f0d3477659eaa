# A slow route went on shedding after an outage that met its first requests

- **Found by:** `TestEveryDiskFull`, which failed in 2 of 4 runs on a busy host.
- **How it showed:** Requests to a route that takes 2 s were refused as overload for up to 20 s after the disks had room again, on an idle fleet.
- **Cause:** A limiter takes a route's usual work from its first request, and corrects that only while there is no limit. These requests had failed to claim
  their keys, so a log showed a usual work of 15 µs. The limit then left room for 3 to 6 requests where the demand needed 10 to 20, and so never ended.
  In the limiter's model the shedding lasted to the end of the run, 51 s. CPU load only decided how often the trial's clients ran out of retries.
- **Fix:** Until it has measured 128 requests, a limited line also learns from those that met no queue and worked over 100 ms longer than it had thought.
- **What failed:** Learning from all that met no queue let a gateway that restarts in an overload build a longer backlog than its test allows.
- **Cost:** None that the model's tests show.
- **Test:** `TestSheddingEndsWithAnOutageThatMetASlowRoutesFirstRequests`. `TestEveryDiskFull` is unchanged, and then passed 8 of 8 runs, at load averages of 64 to 132
  where the failures were at 133 and 216.
