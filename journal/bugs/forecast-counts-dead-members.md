# The forecast counted dead managers and store servers

- **Found by:** a model that killed one zone's managers and store servers, and read `status` and the dashboard.
- **How it showed:** Both said that the fleet would survive the loss of any zone. The loss of either other zone would have stopped it.
- **Cause:** The forecast used `View.Exposure`, which counts seats. That is the right question for choosing where a seat goes, and the wrong one for a forecast.
- **Fix:** `View.FatalZone` counts the members that answer, have a working disk and count toward a majority. For PostgreSQL it counts the servers that answer. The text says how many are out of service.
- **The others:** The planner's half already counted only the machines that are up, and `restartable` only healthy members. The notice `zone_would_stop_group` is about seats, and its advice is to move one.
- **Cost:** The forecast is "no" while a member of three restarts, or a shard elects a leader. That is true for those seconds, and the alert waits.
- **Tests:** `TestAForecastCountsOnlyTheMembersThatAreAlive` and `TestAFleetWhoseServersAreDeadInOneZoneIsNotToldThatItWouldSurvive`. The first failed without the fix.
