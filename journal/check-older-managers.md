# What managers that have gone back in time can destroy

A model read each thing that the managers push to shards and nodes, and asked what an older or empty log does with it. The rows without a test come from reading alone.

| They push | With an older or empty log | Test |
| --- | --- | --- |
| The backup's plan | Shards refuse an earlier order, no order is no stop, and nothing is pruned until every shard has answered. | `TestManagersFromBeforeABackupDoNotEndIt`, `TestRestoredManagersDoNotShortenTheRetention` |
| The shard map, and moves | A shard refuses an earlier layout, and the managers take the later one from shards and nodes. | `TestRestoredManagersLearnALaterMapFromANode` |
| The floor, the generation and the rows' format | Each only rises, and a higher floor makes the managers treat themselves as restored. | `TestManagersThatAreFoundedAgainNumberAboveANodesFloor` |
| Healing | A group's members come from its own leader, and silence is counted afresh in each term. | |
| Vacating | The group must be whole and further on, the server checks that itself, and its state is only set aside. | `TestALateOrderVacatesNoLaterState` |
| Expiry | None runs until a build serves again, and the longer of the log's and the shards' limits then holds. | `TestRestoredRecordsAreKeptAsLongAsTheirBackupKeptThem` |
| Erasures and sweeps | The fields' histories are read from the shards first, and no older form is dropped. | `TestRestoredManagersEraseNoFieldThatTheyDoNotKnow`, `TestRestoredManagersDropNoOlderForm` |
| Revocations | Members keep those that they know, and the managers log them again. | `TestRestoredManagersTakeOnlyTheirOwnRevocationsFromANode` |
| Drains | A later drain is forgotten, and an earlier one returns. That moves modules, and deletes nothing. | |
| Builds and settings | The log's build is deployed again. Later binaries are dropped from the caches, and must be deployed again with their settings. | |

Two windows were left. The shards' copy of a table's limit followed the log by up to a second, so managers that were lost within a second of a deploy that lengthened it brought the shorter one back.
That one [has been closed](bugs/older-managers-apply-shorter-expiry.md).
Restored managers also accept a revoked credential until a member has told them of it.
