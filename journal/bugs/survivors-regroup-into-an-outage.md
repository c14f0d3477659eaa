# A lost zone's survivors regrouped into an outage

- **Found by:** a model comparing the forecast with simulated losses. No release had the hurried move.
- **How it showed:** Eight survivors that were 93% busy and failed nothing all changed their modules, and failed up to 54% of requests. Others that were 65% busy did so after 30 s, and failed 21%.
- **Cause:** The score of a layout with a zone missing is so poor that any move seems to pay. A rule for lost zones also skipped the test that a move in an overload must halve the failures. And means of CPU that spanned the loss made some machines seem 39% faster, so routing put 128% on one kind.
- **Fix:** That rule is deleted. Survivors that fail requests regroup by the usual rules, but in a rollout too. Those that fail none make no move whose rehearsal overloads them. Speeds are measured afresh. The forecast now counts the remote calls that a loss adds.
- **Test:** `TestSurvivorsThatFailNothingMakeNoMoveThatWould` and the two after it.

Simulated Larkspur lost its largest zone in 105 runs: seven fleets of 6 to 60 machines, five rates from 1.1 to 1.9 times the peak, and three seeds.
Many of those loads fit no layout, and no run has a rollout. The figures are the failures of the next 70 s, in seconds of traffic.

| Rule | Seeds on which it was chosen | Three fresh seeds |
| --- | --- | --- |
| ad56123, which does not divide kinds among zones | 1,240 | |
| Regroup at once if uneven and short of CPU | 877 | 929 |
| Only once requests fail | 826 | |
| And only if that halves the failures | 692 | |
| No rule of its own | 649 | |
| And no move that overloads survivors who fail nothing | 593 | 618 |
| **And no speed is measured across the loss** | 462 | 538 |

Over all six seeds, 24 of the 98 fleets that were told "survives" used to lose over a second of traffic. Now 1 of 96 does.

That one had six machines, and lost 1.8 s. It and the goal of 15 s for a regrouping were [closed later](../zone-outages.md).
`TestTheForecastHoldsNearItsBoundOnSixMachines` and `TestSurvivorsThatAreOutOfRoomRegroupAtOnceEvenInARollout` now assert both.
