# A check of keys, task IDs and the contract on transactions

A model that wrote none of this code tested it on real processes: two nodes, a shard of three replicas, and three modules in processes of their own.

## Task IDs

Each parent task failed once and ran again. The table counts the children that ran, and their distinct IDs.

| The parent | Children | IDs | Verdict |
| --- | --- | --- | --- |
| Sends 50 equal tasks at once, half of them two calls away, and swaps the halves in its second attempt | 100 | 50 | Right |
| Sends from three calls with arguments and results of 3 MB | 6 | 3 | Right |
| Calls a module that aborts a sending transaction three times in one attempt, and twice in the other | 2 | 1 | Right |
| The same, through the manual's pool of workers | 2 | 1 | Right, and only the committed writes stayed |
| Leaves 200 goroutines in another process, which send after their calls have ended | 400 | 400 | As the manual says |
| Commits each of four equal refunds with its record of progress, and fails after the second | 4 | 2 | **Different tasks shared an ID.** The same program was right under v0.8.0. |
| Calls a method whose process dies inside a sending transaction, and calls it again | 2 | 2 | **The same task got a new ID.** |

Neither of the last two was fixed. We proposed counting a transaction's sends in the store. The author showed that a program which counts its tries makes the same calls as one that counts
its instalments, and needs the opposite IDs. So the first is [now a contract](task-ids.md), with a test and an upgrade step, and the manual states the second.

## Keys

- **Endings.** 36 keyed requests to an Atomic route ended in six ways: a commit, an error status, `Fail`, a panic, a timeout and an answer that was too long. Their shard was paused for 2 s, paused for 13 s, or killed and restarted,
  and each was retried at both gateways for 22 s. No key was told anything else after `done` or `aborted`, and only those that committed had written.
- **Redirects.** A keyed `PUT` or `POST` was redirected to its own path at another host by 302, 307 and 308, with the path spelt in five ways and the host in two. All 60 ran once, and got 422.
  A redirect that adds a query ran its second hop, as the manual says, since that is another URL.
- **The client.** We only read `MayHaveRun`. An abort at a later hop, which would have been a false proof, reaches the client as `unknown`.
- **The time zone.** Nodes that were started in Tokyo's zone gave their programs UTC.

## The contract on contexts and writes

We looked for a rule that ends either bug and refuses no correct program, and found none.

- Refusing independent writes while a body of the same process waits would refuse another request's receipt, and would depend on placement.
- Following a value from its read to a write needs a view of memory. A token that `Get` returns and `Put` demands would only move the mistake, since the wrong program can pass its own token with the other's value.

## The replaced tests

Each test of the ledger and of redirects that was replaced asserts as much as before, or more. The deleted tests of refused work after a redirect went with the second run that they guarded, and its absence is now asserted for five methods and five statuses.
The two expected failures on transactions now assert the behaviour that they used to flag, which is what the contract says.
