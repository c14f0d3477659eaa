# A conversion that ignored `previous` could still erase a field

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model reading the merge of `down`. The README listed it.
- **How it showed:** An old request updated {40000 JPY}, and an `up` that ignored `previous` then read it as USD. A `down` lost a removed field in a
  reordered list, and gave it to the wrong element if the conversion sorted. A `down` that edited `previous` saw its own edits in its second call.
- **Cause:** Only `down` was merged, elements were paired by place, and the conversions shared decoded values.
- **Fix:** Both directions use one merge, on encoded values that each call decodes for itself. For an `up` that only adds fields, the overwritten old form is
  made again with `down`. Elements are paired by value. A write is refused if a field of a list's elements could still be lost: for `down` when the pairing is
  unclear, and for `up` always, because the old version's write cannot be refused. Deleting a `down` before the sweep needs consent.
- **Cost:** A write of two forms decodes and converts up to twice more, and so does a read of a record that the old version wrote last. An `up` that
  empties a new field on purpose no longer does.
- **Test:** state/forgetful_test.go. `TestNoFieldIsLostOverRandomChainsOfSchemas` now draws such `up`s, and found the deleted `down`.
- **Notes:** I first meant to refuse every value that does not convert there and back. That would fail correct programs, such as one whose new form
  has nanoseconds where the old has seconds. A build with the library of v0.5.0 runs its own conversions, and has none of this.
- **Later:** Making the old form again was a guess, which [broke correct programs](old-write-leaves-derived-field-stale.md) and did not work beside
  a rename. [It is now stored](up-beside-rename-erases-field.md).
