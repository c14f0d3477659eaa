# backlog-hides-lost-attempts

**Found by** a model testing tasks, indexes and schemas. With 1,000 tasks due, a killed process's attempts still counted as running a minute later.

**Cause.** Lost and held tasks were looked for only as a poll began, and a poll lasts as long as its backlog.

**Fix.** Each state has a poll of its own. Every tenth round starts the two rare ones, where it was one in ten by chance.

**Cost.** None.

**Test.** `TestABacklogHidesNoLostAttempt`.
