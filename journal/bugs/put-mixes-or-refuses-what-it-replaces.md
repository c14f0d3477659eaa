# Put gave a struct another's fields, and could not replace a bad value

- **Found by:** a model reading `Put`, which now reads the record first.
- **How it showed:** An old version swapped two structs that had a `state.Rest`, and called `Put`. One of them then also had the other's unknown fields. And a `Put`
  failed if the stored value's `UnmarshalBinary` did, though under v0.6.0 that was the way to mend such a record.
- **Cause:** `Put` added the stored unknown fields to whatever struct came to their place, and decoded as strictly as `Get`.
- **Fix:** A `Rest` that has fields is taken as it is. `Put` passes over a declared field that it cannot read, unless the record must be converted.
- **Test:** `TestPutDoesNotMixTheUnknownFieldsOfTwoStructs` and `TestOnlyATrustedPutReplacesAFieldThatCannotBeRead`.
