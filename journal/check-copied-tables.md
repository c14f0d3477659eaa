# A check of copied tables

A model that did not write the feature read its code, and tried it on real processes. The findings are model-labelled.

**The record.** Four machines and two shards ran a program with two tables at `state.Copied(time.Second)`, the least age. Eight clients wrote them through a keyed `Atomic` route, with new records, deletions and
replacements in one transaction, and declined one in 41 after holding its locks for 300 ms. Twelve others called `Recent`, a third of them inside a transaction. Each value had to be that of a commit,
and its successor had to have been confirmed less than a second before the read began.

| Engine | Events | Reads | Wrong |
| --- | --- | --- | --- |
| Embedded | Pauses of a node and of each replica of a shard; cuts between the shards, between a node and a shard, between machines, and around a leader; moves of slots; a node's kill; a rollout; a rollback; a shard added and one removed | 85,201 | 0 |
| PostgreSQL | The same, without the cut around a leader | 57,473 | 0 |

On three machines, `Recent` also agreed with `Get` for 60 keys, 1.1 s after each of these: a restore to an earlier instant, a pause of 70 s during which slots moved, the crash of a whole shard, and imports.
`restore table` refused to load into a table that the program uses.

**One finding.** Of ten odd lines, `placewell import` took the key `"c\ud800"`, which has half of a surrogate pair, and reported no problem. It refused the seven bad ones by name, and took the two good ones.

**Not tried:** a tree deeper than one level, clocks that run at different rates, the limit on memory, and members of v0.8.0.
