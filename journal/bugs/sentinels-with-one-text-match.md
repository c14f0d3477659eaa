# Two sentinels with one text matched each other

- **Found by:** a model testing calls.
- **How it showed:** After a call, `errors.Is` took "no customer" for "no discount", and a booking was made.
- **Cause:** A sentinel made at run time was recognised only by its type, text and simple fields.
- **Fix:** An error also names the package-level variables that point to it, which are found once in the binary's data. Two errors that are both in
  variables, and share none, do not match.
- **Later:** An error that no variable holds was [told apart too](fresh-error-matches-sentinel.md).
- **Cost:** One pass over the binary's variables at the first error, and a look-up for each error.
- **Test:** `TestSentinelsWithOneTextAreToldApart`.
