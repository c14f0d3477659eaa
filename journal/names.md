# Names

The code had a private vocabulary. A reader could not search for `pursuit` or `reign`, `plenty` and `shunned` were numbers, and
"round" had four meanings and "guess" three. These were renamed, with no change of behaviour. Older entries and patches use the old names.

A *round* is now a quorum round, and a *guess* is a record that a shard may never commit. Nothing that is public, stored or sent
was renamed. So `Patience` stays where it is a flag, a public field or a stored one, and in the connection options of `rpc`, and the managers' log keeps its key `era`.

| package | old | new |
| --- | --- | --- |
| `transport` | `rounds` | `batchpoll` |
| | `quiet` | `rawsock` |
| `transport/batchpoll` | `cadence`, `round`, `bell` | `pollMode`, `pollOnce`, `eventFD` |
| | `scarce`, `ample`, `spent`, `plenty` | `lowIdleFraction`, `highIdleFraction`, `backlogIdleFraction`, `excessIdleFraction` |
| | `trial`, `shunned`, `full`, `roomy` | `trialReviews`, `backoffReviews`, `growBelowRest`, `shrinkAboveRest` |
| `transport/route` | `relaxed`, `strained`, `roomy` | `lightLoadCPU`, `forwardAboveCPU`, `maxOthersCPU` |
| | `sliver`, `seat`, `heat` | `minPartnerShare`, `shapeRank`, `keyFrequency` |
| `transport/rpc` | `thrift`, `watch`, `recentLeast` | `coalescer`, `livenessCheck`, `windowedMin` |
| `replica` | `Thrifty`, `Era`, `holding` | `DeferAppends`, `RecoveryEpoch`, `bufferState` |
| `replica/consensus` | `pursuit`, `standing`, `pledge` | `followerProgress`, `trustState`, `ballotVote` |
| | `stranger`, `flaws`, `condition` | `unknownPeer`, `disabledRules`, `peerFlags` |
| | `round`, a ballot's rounds | `readRound`, its phases |
| `replica/statedb` | `gentleFS` | `throttledFS` |
| `store` | `backstop`, `turns`, `line` | `heldReplies`, `keyTurns`, `turnQueue` |
| `store/kv` | `Chart`, `DrawChart`, `Patience` | `Topology`, `DiscoverTopology`, `RetryTimeout` |
| `store/engine/embedded` | `moment`, `leisure` | `memorySnapshot`, `restRatio` |
| `agent` | `course`, `ties`, `trail` | `callState`, `callCleanup`, `failureLog` |
| | `era`, `duty`, `room` | `versionState`, `assignment`, `bufferSizeHint` |
| `agent/host` | `scales` | `measuring` |
| `agent/table` | `guesses`, `round`, `climb` | `recordCache`, `attempt`, `upgradeForm` |
| `node/supervisor` | `lastWords`, `budget` | `exitReason`, `cpuBudget` |
| `gateway` | `departure`, `grant` | `disconnectNotifier`, `corsGrant` |
| `gateway/express` | `loan`, `lookout`, `nowhere` | `borrowedWriter`, `disconnectWatcher`, `closedWriter` |
| `gateway/overload` | `guess`, scouts, `Patience` | a provisional limit, outage probes, `QueueTimeout` |
| | `few`, `calm`, `beat`, `standing` | `noiseCount`, `limitHoldTime`, `deadlineAlignment`, `standingQueueAfter` |
| `manager` | `reign`, `conductor`, `chores` | `leaderState`, `rolloutRunner`, `assignments` |
| | `census`, `spread`, `countdownRound` | `machineInventory`, `binaryDistribution`, `countdownBatch` |
| `manager/readiness` | `spell` | `holdTimer` |
| `manager/planner` | `journey`, `rehearsal`, `occasion` | `migration`, `moveEstimate`, `replanReason` |
| | `rentOrBuy`, `pace`, `strained` | `skiRental`, `machineSpeed`, `cpuSaturated` and `saturatedModules` |
| `manager/planner/layout` | `Strain`, rounds of balancing | `FullLoadCost`, iterations |

Files that were named for these follow them. `git log --follow` finds a file's former name.
