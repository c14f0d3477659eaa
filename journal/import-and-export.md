# Import and export

Testers, which are models, found nine bugs in `placewell import` and `export`. They had three causes: the import was a second write path, nothing could stop a batch, and an export did not determine the stored bytes.

## One write path

A line becomes stored bytes by the program's types, with no Go value in between, and goes through the functions that `Put` uses to carry, preserve and store it. The methods of a type that marshals itself only check that they can read the line's bytes.

| Option | Why it lost |
| --- | --- |
| Build a Go value and call `Put` | It marshals afresh, so it drops a later build's bytes, and gob's maps differ on each run. |
| Refuse each line whose bytes the build does not write back | It refuses every gob map and every nonce, though storing those loses nothing. |
| Run no methods at all, so that any process will do | A mistyped line would be stored, and no request could read it. |

An unchanged line is written too. To skip it in tables with no expiry would be cheaper, but an expiry that is added later counts from the last write.

## Stopping a batch

An import writes as a holder, as a run of a job does. The command dismisses the holder of a batch that gave no answer. A deadline on the batch lost, because a paused process checks its clock and then writes.

A killed command dismisses nobody, so each permit names its table, and the next import of that table dismisses all that it finds. So do [the managers](bugs/killed-import-writes-late.md), once a permit is no longer renewed. One record of the table's last holder, as jobs have, would make two imports at once dismiss each other for ever.
With the permits, an import that still runs repeats one batch under a new holder.

The cost is one read of the permit for each write, all from one shard, and the writes of unchanged lines. On three cores of a crowded host, in one run each, 100,000 small records took
7.4 s against 7.9 s before, and the same file again took 9.2 s against 8.8 s. That is within the noise there, and the cost was not measured on a real network.

## An exact export

The command has no types. They settle everything but the values that `MarshalCBOR` wrote, where 20 may be a float and `"AQID"` may be bytes.

| Option | Why it lost |
| --- | --- |
| Mark all bytes and whole floats, in every field | It changes nearly every line, and the scripts that read them. |
| Print `20.0` | jq 1.6 rewrites it as `20`. |
| Keep the value as it was, and add the stored bytes beside it | A field that the operator deletes stays in those, and they go stale when a list is edited. |
| Print each such value whole in base64 | Nobody can read or edit it. |
| Tell the two kinds of method apart by the item, with no word from the build | A `cbor.RawMessage` that holds bytes looks like `MarshalBinary`, so text that happens to be base64, such as `paid`, would need a wrapper. |

So a build tells the managers which fields have methods for CBOR, and only those are spelled exactly. Objects keep their order there. Otherwise a Go map, which the library writes in any order, would be wrapped in some lines and not in others.

The mark `exact` is what lets an import trust a plain `20`. A line without it is tried in each spelling, one choice at a time, and loads only if all that the methods write back are one value.
That is a test and no proof: a type that tells two spellings apart only when several parts change together would pass. A line of this release never depends on it, unless the managers do not know some field of its record.
