# A table's own code runs only where its module is open

**The problem.** Secrets reach a program only through a module's open function, so a type that encrypts itself has its key only where that module is open. The runtime ran such methods in any process.
Testers, which are models, showed records spoilt by a commit, a sweep and an import, and an index that lost all its entries.

**The rule.** A table's *own code* is its conversions, its merges and its types' marshalling methods. It runs in the program's own operations, or in a process that has a module which uses the table open, and holds it open.
Any other pass copies the stored bytes. The types of `net/netip`, `net/url`, two decimal libraries and the common UUIDs do not count as the program's.

## Every place that decodes or encodes a stored value

| Place | What it does now |
| --- | --- |
| `Get`, `Peek`, `Scan`, `List`, `Insert`, `Put`, `Update`, `Delete` with an index, `Send` | They run in the calling module's process, and so do combined writes and a transaction's background writes. |
| A deferred `Put`, which the commit or a callee makes again | A `Put` to a table with its own code is never deferred. |
| The sweep of an erasure, also after a restore | It copies the other fields' bytes, anywhere. |
| The sweep of a conversion or a merge, or of a record of v0.6.0 | It runs only where a user is open. |
| The sweep of tasks' arguments | The same. The task's module counts as their user from the start of its runner, and a sender does not. |
| A task's attempt, its retry and its fallback | The runner is background work of the task's module. |
| The fill and the pruning of indexes, also after a restore or a copy | They pass over marshalled values, anywhere, if every indexed field is plain and the record needs no conversion. Otherwise they run only where a user is open. |
| Expiry | It deletes rows and entries by the store's own marks, and decodes nothing. |
| Copied tables | Nodes copy bytes. `Recent` decodes in its caller. |
| Copies of tables, and erasure in them | The managers copy bytes, and take fields out by the catalog's description. |
| Copies of requests | A twin runs the program's own operations in its open modules. Its use of a table proves nothing. |
| Backups, restores, moves of slots and surveys | They copy rows, or read only a record's header. |
| `export` and `record` | The command reads CBOR, and has none of the program's code. |
| `import` | `Agent.WhereOpen` is there for it, and refuses in a process with no user. |
| The start of a process, and the description of a binary | They marshal only zero values, to name an index and to describe a type. A failure is allowed, and nothing is stored. |

## Which module uses a table?

A table is a package's variable, and nothing declares its users. The options were argued, and only the last two were built.

| Option | Result |
| --- | --- |
| A declaration | It is exact, but a new feature, and every program with a conversion would be refused until it had one. |
| Only a process with all the modules | A program with an `Isolated` module has none. |
| Remember the users by name, from build to build | A cold table would never wait. But a build that moves a table to another module would have it swept by the old one, which is the very bug. |
| Each process goes by what it has seen in its own life | Built first. `TestWindowClosesAndSweepFinishes` then waited for good, since it restarts every member and sends no request. |
| **The managers remember what any process of the same binary has seen** | Chosen. It cannot be out of date, and outlasts a restart, a change of settings and `deploy --again`. |

A process reports the tables that its open modules have written, or have read in a `Check`. At first any read counted, and [a reader without the key spoilt a table](bugs/sweep-runs-beside-a-keyless-reader.md). The manager gives each sweep to the best, and prefers a writer. The process checks again for itself.
A process is also fit if it lacks only modules that are opened by `placewell.New`, since those set nothing up. Without that, an idle program with one `Isolated` module waited.
If none is fit, the usual sweeper does what needs no code, and raises a notice after ten seconds.

**The cost.** Where no process has all the modules that set something up, a table that the serving binary has never written is not converted, imported or indexed by its own code until a module writes it. A `Check` that reads it is enough.
A `Put` of such a table in a transaction takes a round trip of its own, as it did in v0.8.0. Neither cost was measured.

**What it assumes.** Every module that writes a table, or reads it in a `Check`, can run its code, which the manual now says. A build of v0.9.0 reports no users and sweeps as it did.

**A wrong guess.** I marked the runtime's own context by a value in its parent, but a frame does not pass its parent's values on. So that context counted as the first module's use, and the first run of the test showed it.
