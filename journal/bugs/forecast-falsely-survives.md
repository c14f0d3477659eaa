# The forecast said "survives" when the fleet would not

- **Found by:** a model reading the code. No release had it.
- **How it showed:** It said so with two of three managers in one zone, and when a module fitted only one zone's machines. A new leader said so of any fleet, and asked an autoscaler for 6 machines where 12 were too few.
- **Cause:** It ignored the managers and shards, compared only the sum of the memory, and took no reports for no load.
- **Fix:** It checks each group's majority, runs the planner's own repair on the survivors, and says nothing until the load is known.
- **Test:** `TestTwoZonesAreNotToldThatTheyWouldSurvive`, `TestAModuleThatFitsOnlyOneZonesMachinesIsNamed` and `TestANewLeaderMakesNoForecastUntilItKnowsTheLoad`.
