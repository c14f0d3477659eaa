# A retry gets past the refusal of an equal task

- **Found by:** a model checking [the argument on equal tasks](../check-unfixable.md).
- **How it shows:** A task with `Retries` pays three equal instalments with no names, each in a transaction that counts it. With no fault, all three get one ID and the task succeeds, so a bank would drop two. Only warnings in the log say so, and `RunTasks` returns nil.
- **Cause:** The second equal `Send` of an attempt is refused, but that failure is retried like any other. The retry goes on from the count, with an empty tally.
- **Not fixed.** The tally could note the refusal, and the attempt then give up. It must first tell a task that was stored from one whose commit is unknown, since a retry is right after that. An operator's `task retry` would still go on, but only after the error has been shown.
- **Test:** `TestARetryDoesNotGetPastTheRefusalOfAnEqualTask`, an expected failure.
