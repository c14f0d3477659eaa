# A check of "a record has one form"

A model that wrote none of [the rule](one-form.md) read its code against the manual, and used it on real processes. All judgements here are model-labelled.

## Found and fixed

All were found by reading, and each has a test that failed first.

| Fault | Entry |
| --- | --- |
| A new tag or name made a field read as empty, and `deploy` said nothing | [renamed-field-reads-as-empty](bugs/renamed-field-reads-as-empty.md) |
| New or restored managers knew no fields or erasures, and restored records kept erased values | [restored-managers-forget-fields](bugs/restored-managers-forget-fields.md) |
| A `Rest` took a removed field to places where it could not be erased | [copied-field-escapes-erasure](bugs/copied-field-escapes-erasure.md) |
| A removed field returned after a rollback of its rollback | [removed-field-returns-after-two-rollbacks](bugs/removed-field-returns-after-two-rollbacks.md) |
| An integer was read as a float or a time | [number-is-read-as-float-or-time](bugs/number-is-read-as-float-or-time.md) |
| `Put` mixed two structs' fields, and could not replace a bad value | [put-mixes-or-refuses-what-it-replaces](bugs/put-mixes-or-refuses-what-it-replaces.md) |
| A struct that embeds a time with a named zone was refused, though v0.6.0 stored it | [stored-time-loses-zone](bugs/stored-time-loses-zone.md) |
| A change under v0.6.0, after a rollback to it, blocked every rebuild | [fields-outlive-a-hashed-sweep](bugs/fields-outlive-a-hashed-sweep.md) |

A map's key that marshals itself could also come from another package unremarked (`TestAFieldNamesThePackageOfItsMapsKey`).

Two limits remain, and the manual states both. A field that is added inside a type with its own marshalling methods is kept only if those methods keep it.
And if a struct with a `Rest` lies directly in the record, `Put` cannot tell a new one from one that was read with no unknown fields, so it keeps the stored ones.

## What held

- **The 16 outside cases that passed `previous`** were ported as the changelog says, and all pass. Three of them open the disks and backups of v0.4.0, v0.5.0 and
  v0.6.0 from inside a window, with 2,800 records whole. A table whose managers were restored inside a window needs `--allow-breaking` for its rebuild, as the manual says.
- **One table's life, on real processes.** It had `state.Number`, tags, an embedded struct, `big.Int`, `netip.Addr`, zoned times, and structs in a list, a map and a pointer.
  v0.6.0 stored it, and the rebuilt program served beside that build and was rolled back to it. Fields were then added, reordered by the old version, removed, rolled back twice,
  erased and given another type. Last came restored managers, an older store, and the store's backup in a new cluster. With the fixes, every read and refusal was right.

## The tests that went with the merge

Nearly all assert what the merge did with `previous`, and have no meaning now. Each way to lose data that they covered is now a refusal or a carried field, and the
tests that [one-form.md](one-form.md#tests) lists check the exact value that is read back. No ported case lacked such a test. The rules for builds of v0.6.0 are tested
only in the catalog now, and no longer with records. Tests reach every statement of those rules but one early return. The random histories have one table, no restore and no copy
between places, and would not have found the faults above.

## Speed beside v0.6.0

CPU time in µs over a store in memory, as the median of three alternating runs on a busy host:

| Record | `Put` | `Get` | `Update` |
| --- | --- | --- | --- |
| Three fields | 2.4 → 5.7 | 1.9 → 2.0 | 6.1 → 5.9 |
| A list of 5,000 structs | 1,680 → 5,510 | 2,970 → 3,070 | 4,930 → 5,700 |
| 512 KiB of bytes | 590 → 660 | 250 → 240 | 770 → 780 |

That list's `Get` took 1.8 times as long until plain fields were decoded without a call of the library for each. `Put` now costs what `Update` does.

Requests a second through four nodes, with the whole cluster on three cores, in two alternating runs of 3 s. No request failed, and the slowest took 102 ms.

| `Put` | v0.6.0 | This release |
| --- | --- | --- |
| One key of 100 bytes, 32 clients | 8,041 and 9,256 | 8,619 and 9,388 |
| 50 such keys | 9,094 and 8,877 | 6,818 and 7,205 |
| One key of 200 KB, 16 clients | 817 and 782 | 953 and 1,024 |
| 50 such keys | 604 and 554 | 373 and 358 |

A hot key gains, because each process combines its writes. Keys that move between processes pay for the second round trip.
