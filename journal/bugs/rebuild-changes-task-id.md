# A rebuild with v0.10.0 changed some tasks' IDs

- **Found by:** a tester, which is a model.
- **How it showed:** A task sends a refund under a build of v0.9.0, and again in its retry under the rebuilt program. If the argument held an empty slice or map, a -0 or a time outside UTC, the refund got a second ID, so a bank would pay twice.
- **Cause:** v0.9.0 gave nil and empty one ID, and [the new rule](../plain-task-ids.md) gave them two.
- **Fix:** Plain data has the form of v0.9.0 again, and 3,000 random arguments got the same IDs from both. An attempt that sends two tasks which differ only in those ways is refused until it names them, as it is for any equal tasks.
- **Rejected:** To mark new tasks, and give only their children the finer form, would not survive a rollback to a build of v0.9.0, which ignores the mark.
- **Still open:** An argument whose `Rest` holds fields. v0.9.0 gave it two IDs, by whether the build declared them, and the new rule keeps the declared one. To keep the other would bring back [that bug](rest-in-argument-changes-task-id.md) for good.
- **Tests:** `TestARebuiltProgramGivesATaskTheIDThatTheLastReleaseGave`, and the expected failure `TestARebuiltProgramKeepsTheIDOfATaskWhoseRestHoldsFields`.
