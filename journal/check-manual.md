# Following the manual as a newcomer

A model that had not read the code followed the manual, on two cores of a shared host. The findings are model-labelled.

## What was run

- **The tutorial** gave every line that it promises.
- **A new program,** with an Atomic route across two modules, a counter, a task and an index, was written from the manual alone. It compiled and passed its test in all three
  layouts at the first try, and then ran under `placewell up`. Seven deliberate mistakes, such as an undeclared sentinel and a misspelt field of an index, each got an error that named the cause. An
  unbound task gets its error from `Main`, and not from `placewelltest`, which lets a test leave modules out.
- **The upgrade** took three managers, three store servers and three nodes from v0.6.0 through the ten steps. The program had a sentinel, an error type and a `state.From`. A last deploy added an Atomic
  route, a task and an index. Three clients sent keyed requests throughout, half with no credential, and retried a random earlier one after each.
  Of 9,688 answers, 9,686 were `done` and right. Two were the `mismatch` of step 5. The table counted exactly the 3,649 writes that were confirmed.
  A second upgrade skipped the wait of step 1. Its deploy was refused with the right advice, and accepted after the sweep. With a rollback to the build of v0.6.0, it gave 5,342 right
  answers and four such mismatches. PostgreSQL, proxies and mapped ports were not tried.
- **The page on containers** was tried with plain processes: adding a node, SIGTERM, a lost directory, and `remove` and `drain` with a scaler's credential. The page on your own database was only read against the others.

## What could not be acted on

| Where | What happened | Now |
| --- | --- | --- |
| An index, just after the upgrade | It was refused, with advice to deploy the table unchanged first, which had just been done. No page said that an index must wait for the rollback window. | The message and two pages say so. |
| Step 1 of the upgrade | `status` of v0.6.0 does not show whether a table has been swept. | The manual gives the time, and says that trying the deploy is safe. |
| `export` of a counter | "There is no such table." | It names `--counter`. |
| `backup start` with a new directory | "Neither a directory nor a URL." | It says that the directory must exist. |
| `NewIndex[string]` | The type parameter and a page's elements had to be guessed. | The page explains them. |
| The tutorial's deploy | It printed "untested", which the tutorial did not mention. | It does. |
| The example in the page on testing | It used a route that the shop lacks. | It uses the shop's. |
| A container's time to stop | Two minutes beyond the longest `Timeout` is less than the node's own bounds add up to. | Six minutes |

## The pages

The pages on operations and data each held several topics, and the rules for data of earlier releases were spread over four pages. Credentials, hosts, upgrading and schemas now have a page each.
The manual is no shorter for it, since its rules were kept. The page on faults still gives the thresholds of the runtime's detectors, because those are the rules in force.

The dashboard's picture is of `trial workloads/larkspur.json --machines 9 --managers 3 --zones 3 --rate 200 --memory-scale 0.05 --time-scale 0.5`, in headless Chromium at a width of 1,440.

## Five jobs, with only the manual

A model that had never seen the project got the manual and the command, and did five jobs on real processes: a transaction across two modules, a change of a stored type, stopping a wrong price, draining a zone, and a restore to an instant.
It finished all five, in about four minutes. It did not try a rollback, the restore of one table, or held tasks.

| Where it stumbled | What was done |
| --- | --- |
| `await` takes members with spaces between them, and `restartable` with commas. The page on zones showed neither. | It now shows both. |
| `deploy --again`, typed as shown, lacks its program. | The page and the message name it. |
| The backup's directory must exist. | The page says so. |
| The page on tables gave no import path. | It does. |
| Only the page on recovery said that a restore makes every earlier key `unknown`. | The page on backups links to it. |
| No page shows how to try zones on one host, and `up` has no flag for that. It built nine commands from `--help`. | **Nothing yet.** |
