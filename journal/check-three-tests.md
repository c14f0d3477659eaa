# Changed tests, checked by a model (argue)

| Test | Verdict | Why |
| --- | --- | --- |
| TestKeyedTasksKeepTheirOrderThroughMovesSweepsAndRestores (876b54e3) | As strict | It still demands exact counts. Task 1 has been retried and has run, which leaves 2, 3 and 4 (restored) and 6 (new). Held 3, Waiting 1 gives the three restored tasks and the new one, as docs/tasks.md says, and agrees with the test's earlier "dropped: 3" for `--state held`. The final order is unchanged. It passed 3 runs of 3. No mutant was run. |
| TestAnElectionOpensNoConnection (c4281855) | As strict | It counts dials as they begin, so failed ones now count too. Its baseline waits for all three connections, and comes before the first election. Neither version bounded duplicate dials at the start. With the leader's connection closed after each session, it failed 3 of 3. Unchanged, it passed 30 of 30. |
| TestAWriteIsRefusedOnlyIfItCannotHaveArrived (c4281855) | As strict on the promise, slightly wider in one detail | It still demands `unknown` for a write that was sent, a refusal by the third write, and that the refused write is absent. The second write may now be `unknown` with any wording, so one needless `unknown` there would pass. That answer is always safe, and the old test allowed it under one wording. A client that always says `unknown` fails it, and so does one that always refuses. Unchanged, it passed 3 of 3. |

That commit's other edits to tests (bubble.Test in sweep_test.go, a nolint, a new house rule) remove no assertion.
