# A good build was rolled back for what followed a zone's loss

- **Found by:** the judge's model at 600 machines. A slow shard began to abort a route's requests between 8 s before the cut and 4 s after it, in 300 seeded ways, half of them just after a zone's loss. The judge rolled back 15 of those good builds.
- **First cause:** A lost machine excused failures for 2 s, and then was no trouble. A zone's loss hurts for much longer. Its first failures also spoiled the clean start that would have cleared the build, and a new leader had not seen that start at all.
- **Second cause:** One machine without the store took a slot out of the baseline, although it excused only a sixtieth of the requests after the cut. [An earlier fix](lost-store-hid-the-old-versions-failures.md) had mended only one of the baseline's figures.
- **Fix:** If a quarter of the machines come or go during a rollout, that is a fault for the whole watch, and the notes carry it to the next leader. A slot leaves the baseline only if its machines without the store could have failed all of its requests.
- **What remains:** 3 of the 300 are still rolled back. In each the shard's trouble began within about 0.2 s of the cut, with no zone lost, and nothing tells the judge that a shard is slow.
- **Cost:** During such a rollout, a build that fails under 90% of a route is only `doubtful`, and its CPU is not compared.
- **A review found** that machines which joined counted too. When a fleet of four grew to six at the cut, a build that failed half of a route went on serving. Only machines that the fleet had when the watch began count now.
- **On real processes:** Six machines deployed a good build seven times, and within 0.5 s of each cut a shard was starved or paused, or a zone was cut off, or both. None was rolled back. On so few machines one without the store excuses everything, so this says little about hundreds.
- **Tests:** `TestAGoodBuildStandsIfAZoneIsLostOrReturnsNearItsCut`, `TestAZonesLossExcusesOnlyWhatItCanExplain` and `TestAGoodBuildStandsIfTheStoreBeginsToFailJustBeforeItsCut`.
