# A rollback brought back a default that braces had removed

- **Found by:** a model following an earlier tester's lead.
- **How it showed:** A release moved a map into braces to drop a default key. After a plain `rollback`, the key worked again, and nothing was printed.
- **Cause:** Settings were compared by their decoded values, which do not tell braces from a header.
- **Fix:** A setting's braces are compared with its value, by the one function that every comparison uses.
- **Cost:** Braces around a struct are reported as a change too, although they mean nothing there.
- **Test:** `TestBracesAloneAreAChangeOfSettings` failed before the fix. Four rows of `TestARollbackCarriesTheSettingsThatItsBinaryKnows` now name the
  braces that they expect, which they could not see before.
