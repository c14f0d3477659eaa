# Settings are hidden where text leaves

## The problem

Settings were hidden where an error arose: after `open`, a check, background work, `Close`, a task and a panic. Every other source [showed them](bugs/why-prints-tasks-secret.md).
A prototype that added four more calls needed three tries to find its sites, and did not cover traces or crashes.

## The rule

Errors now stay as the program made them, and each way out hides what passes through it, before anything is shortened.

| Way out | Where it hides |
| --- | --- |
| The log | The handler of the agent's logger, which `placewell.Logger` returns too |
| `why` | The agent's record of a failure. The gateway's record also quotes a handler's own 5xx body, so the gateway knows each version's settings. |
| Notices and the status | The notice board, and `Agent.Status` |
| Traces | A wrapper around the program's tracer |
| A client, under `TellCauses` | The one function that words a cause |
| The store | A task's error, as its attempt returns |
| A crash | The node, since Go prints the report past any logger. It edits the report's message in the log, and the last words that it quotes. |
| A binary that rejects its settings | The probe that quotes its output. `Validate`'s error is hidden as the settings are parsed, since no agent exists yet. |

A text may pass two of these, so hiding a hidden text changes nothing.

A model that tested this found three more leaks, which are fixed: the keys of a map, which can be API keys; a panic that follows half a line of the program's; and an error inside a list or a `LogValuer`.
Only the declared types tell a map's keys from a struct's fields, so hiding takes the program's list of settings. Going by a key's length would have hidden the word "timeout" in every error.

## What we did not do

**Hide everything in the node, as it reads a process's output.** That is one place, and would cover older builds. But every value of the file counts, numbers included, so
`workers = 3` would have broken `"count":3` in the program's own JSON lines, and `version=3` in ours. For the same reason the log's handler edits only attributes that are errors.

**Hide only the quoted part of a notice.** Each site would then have to say which part that is, which is the rule that failed. So a notice's own words are edited too if they equal a value.
One notice began with a count of failed tasks, which a setting such as `retries = 3` would have turned into nonsense. It now says "several".

## What remains

The runtime knows the values of the file, in their usual quotings. It cannot know a value that the program has cut, encoded or fetched from elsewhere, and it does not edit a line that the program
prints by itself. A program that was built with v0.8.0 keeps its own record of failures, so it must be built again.
