# released-data-opens

**This case is outdated, and fails.** It passed at v0.5.0. It stores data with v0.4.0, and requires three things of today's code.

| It requires | Today |
| --- | --- |
| Every record reads back, from the disks and from backups | They do. With the refusal below taken out for one run, the case found no record wrong. |
| The stored build of v0.4.0's library serves | It is refused by name, since it [erases fields](readded-field-lost-by-old-build.md) and no code is kept for it. The program must be built again. |
| Every answer that v0.4.0 stored is replayed, also to a retry with no credentials | Such a retry is told `unknown`, and does not run. `placewell lookup` shows the answer. |

The third cannot be met together with [old-answer-goes-to-stranger](old-answer-goes-to-stranger.md), which requires that a retry with no credentials is *not* given
such an answer. v0.4.0 stored nothing that tells the two apart. A wrong answer is the worse of the two.

**In its place,** `scripts/check-upgrade` opens the disks and backups of both releases, and `last-release-data-opens` passes as it is.

**Checked by** a model that wrote none of the fix. The case is wrong to require a build of v0.4.0 to serve, and to require a replay that its sibling forbids. With a rebuilt
program, every record read back from the disks and the backups, and all 3,400 retries were `unknown`. Those with a bearer token are too, rightly, since v0.4.0 stored neither
the host nor other headers. The replacement was not as strict: it stored no answer and built no old example. `TestUpgradeKeepsEarlierAnswers` and
`TestUpgradeBuildsEarlierExamples` now do. Two faults were found in the product. `lookup` said of such a key that "a retry gets this answer". And `last-release-data-opens`
passes only because it names no host: with one, all 3,400 answers of v0.5.0 are kept but withheld, and were called a `mismatch`.
Both wordings have since been put right. Those answers are still withheld, as `unknown`.
