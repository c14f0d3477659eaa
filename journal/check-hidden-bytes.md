# A check of hidden bytes, cursors and copies of tables

A model that wrote none of this code read it, and then tried to break it, in `statetest` and on real processes. It ran the tests of `statetest` again after the author's fixes.

## What it found

| What it did | What happened | What became of it |
| --- | --- | --- |
| Undid a release by deploying the reverted source, and set a bit in a value that had an unknown one | The unknown bit was dropped, with no error. The newest build was believed to know every earlier format. | Fixed. Only a longer encoding is believed now. An unknown name that reads as a longer default is a stated assumption. |
| Rolled back, and then updated a value whose methods store the time of each write | Every such write was refused as retryable, for good, and `TrustMethods` had no effect. A value that drops old entries as it is read was refused in a cluster's first build. | `TrustMethods` now always holds, and is a step of the upgrade for such types. |
| Deployed that same type unchanged | Each deploy warned that it had changed. | The author changed what the warning compares. That was not tried again. |
| Changed one value to look like another, which it removed | The first took the hidden bytes of the second. | Fixed. |
| Replaced a list's element by a new one with an equal value inside | The new one got the old one's hidden bytes. | Stated. It is the same write as a change of the element in place. |
| Read a record, deleted it, and put the same value | The hidden bytes were gone. | Stated for a copy under another key. |
| Restored the store to before the first cursor | Every cursor that a client held was refused. | Stated. It is an error, and no wrong answer. |
| Deleted a copy of a table, erased a field, and restored the store to when the copy existed | The copy was back with the erased values, and nothing said so. | No build may now declare it, and each deploy warns of it. `export` still prints the values until the copy is deleted again. |

These held in all eight encodings of the tests: a value with `omitempty`, an append beside values with hidden bytes, and a swap of elements that look alike. A cursor worked at another gateway.
An append to 10,000 values with hidden bytes took 0.55 s, and to 1,000 it took 44 ms.

The refusal of a deploy that would empty an index was only read, and its outside case run. PostgreSQL and an upgrade from v0.8.0 were not tried.

## Replaced tests

The test of random histories may now be refused a write. It asserts that such a write removed an element, repeats it as two, and checks the same model. The tests of indexes only add consent to their deploys.
The test of a new spelling keeps its assertion under `TrustMethods`, and adds the opposite one without it. None is weaker.

## The contract on derived fields

It was not refuted. The one rule that the author had not listed is to refuse a new index on a field that the serving version lacks. That refuses the correct program whose field records an earlier fact.

## The refusal of a deploy that could give a map's bytes an order

Another model tried this on real processes, with a type that stores ports as a set in one build and as a list in another. Its findings are model-labelled.

- **It lost an order.** The list's build stored eight ports. The next build had no such field, and the set's build then took it back with `--revive`. That deploy was compared only with the last build, which lacked the type,
  so it was neither refused nor warned of. After one `Update`, the list's build read the ports shuffled. By reading, the same holds if the last build was made with v0.8.0, which describes no types.
  The author then fixed the first, and [says why the second stays](hidden-bytes.md).
- A direct deploy was refused in both directions, and so was a renamed type. The set's own build was deployed three times, and 160 updates of sets of up to 16 ports were never refused.
- **The argument on a copy under another key holds for a copy, and not for a move in one transaction.** That does drop stored bytes. And the runtime sees one holder go and another of its type come, which it already refuses within a record.

It did not try gob, protobuf, PostgreSQL or a restore.
