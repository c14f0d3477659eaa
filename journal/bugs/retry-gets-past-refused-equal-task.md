# A retry gets past the refusal of an equal task

- **Found by:** a model checking [the argument on equal tasks](../check-unfixable.md).
- **How it shows:** A task with `Retries` pays three equal instalments with no names, each in a transaction that counts it. With no fault, all three get one ID and the task succeeds, so a bank would drop two. Only warnings in the log say so, and `RunTasks` returns nil.
- **Cause:** The second equal `Send` of an attempt is refused, but that failure is retried like any other. The retry goes on from the count, with an empty tally.
- **Fix:** The tally notes the refusal, and an attempt that then fails gives up. An operator's `task retry` still goes on, but only after the error has been shown.
- **Cost:** A program that repeats an unnamed send within one attempt, after a commit whose outcome was unknown, also gives up. So does one that skips the refused task and then fails for another reason, as a tester showed. Nothing can tell whether their retries would be right.
- **Test:** `TestARetryDoesNotGetPastTheRefusalOfAnEqualTask`, which was an expected failure. `TestTheKeyIsPartOfWhatATaskSends` asked for that refusal in both of its attempts, and now asks in the last.
