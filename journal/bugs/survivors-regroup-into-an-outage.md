# A lost zone's survivors regrouped into an outage

- **Found by:** a model comparing the forecast with simulated losses. No release had the hurried move.
- **How it showed:** Eight survivors that were 93% busy and failed nothing all changed their modules, and failed up to 54% of requests. Others that were 65% busy did so after 30 s, and failed 21%.
- **Cause:** The score of a layout with a zone missing is so poor that any move seems to pay. A rule for lost zones also skipped the test that a move in an overload must halve the failures.
- **Fix:** That rule is deleted. Survivors that fail requests regroup by the usual rules, but in a rollout too. Those that fail none make no move whose rehearsal overloads them. The forecast now counts the remote calls that a loss adds.
- **Test:** `TestSurvivorsThatFailNothingMakeNoMoveThatWould` and `TestTheForecastCountsTheCallsThatARepairAdds`.

Simulated Larkspur lost its largest zone in 105 runs: seven fleets of 6 to 60 machines, five rates from 1.1 to 1.9 times the peak, and three seeds.
Many of those loads fit no layout. The rule was chosen on these same runs, none of which has a rollout.

| Rule | Failures in the next 70 s, in seconds of traffic |
| --- | --- |
| ad56123, which does not divide kinds among zones | 1,240 |
| Regroup at once if uneven and short of CPU | 877 |
| Only once requests fail | 826 |
| And only if that halves the failures | 692 |
| No rule of its own | 649 |
| **And no move that overloads survivors who fail nothing** | 593 |
| And costs are not fitted across the loss (dropped: three broken forecasts in place of one) | 564 |

Before, 14 of the 52 fleets that were told "survives" lost over a second of traffic. Now 1 of 50 does.

**Still open.** That one has zones of 12, 8 and 4 machines, and a forecast of 82%. Two seconds after the loss its routing puts 128% on one kind, and the
regrouping that follows fails 19 s of traffic. `TestTheForecastHoldsNearItsBoundInUnevenZones` is an expected failure. So is the goal of 15 s in
`TestSurvivorsThatAreOutOfRoomRegroupAtOnceEvenInARollout`, where 2% still fail.
