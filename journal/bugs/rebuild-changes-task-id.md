# A rebuild with v0.10.0 changes some tasks' IDs

- **Found by:** a tester, which is a model.
- **How it shows:** A task sends a refund under a build of v0.9.0, and again in its retry under the rebuilt program. If the argument holds an empty slice or map, a -0 or a time outside UTC, the refund gets a second ID, so a bank would pay twice. By reading, so does one whose `Rest` holds fields, and the same happens at a rollback.
- **Cause:** v0.9.0 gave nil and empty one ID, and [the new rule](../plain-task-ids.md) gives them two. For one sender, no form can do both. To go back to the old form would break that rule.
- **Not fixed.** The form could go by the sender. A build of v0.10.0 marks the tasks that it stores, and only the children of a marked task get the new form. The rule then holds for all work that began after the rebuild.
  A child must inherit the lack of a mark, a scheduled task needs one that a restore repeats, and a build of v0.9.0 would ignore it after a rollback. So it is a change of the stored task, and more than a few lines.
- **Test:** `TestARebuiltProgramGivesATaskTheIDThatTheLastReleaseGave`, an expected failure, with IDs that the code of v0.9.0 gave.
