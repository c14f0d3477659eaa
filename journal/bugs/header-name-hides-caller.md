# A header whose name ends in Request-Id does not tell callers apart (open)

The manual admits it, as a model that read it noted. Two callers with the same key, body, address and other headers share a replay if they
differ only in such a header. `CredentialHeader` or `CallerHeader` prevents that.

The gateway guesses from the name's ending that the header is about one attempt. No fix has been tried yet. Listing the names one by one would
change the fingerprints of stored keys, and give `mismatch` to the retries of programs with an in-house tracer.

Test: `TestAnUnlistedHeaderTellsCallersApartWhateverItsName`, as an expected failure.
