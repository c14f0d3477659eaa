# A test of tasks' IDs failed about once in 150 runs

- **Found by:** CI.
- **How it showed:** `TestWorkThatOutlivesATasksCallGivesTheSameIDs` had a send refused, or saw one task too many.
- **Cause:** The test had two races, and the product none. It first used a call's context after the call had ended, which is rightly refused once the replica has moved. And its last task ran while the next layout was being checked.
- **Fix:** The work that outlives the call now begins during it. The test also runs the last task before it goes on.
- **Checked:** Another model compared the two tests. Both require the same three IDs twice, and the refusal of an unnamed repeat. The new one no longer uses a call's context from a goroutine that began after the call, which the runtime may refuse.
