# A new CallerHeader replayed another caller's answer

- **Found by:** a model trying to break the fixes.
- **How it showed:** A caller whose new header had the value of another caller's former header got that caller's answer.
- **Cause:** A caller was named by the header's value alone.
- **Fix:** While builds with other headers are kept, the header's name is part of the fingerprint.
- **Cost:** A true retry across such a change may get `mismatch`. It does not run twice.
- **Test:** `TestAnotherHeadersValueIsNotTheSameCaller`.
- **State:** The case still fails. No caller gets another's answer now, but a first use of a key that another caller used gets `mismatch`.
- **Notes:** `TestAKeyRunsOnceAcrossAChangeOfCallerHeader` was changed to expect `mismatch` after the rollback. The false `mismatch` is open.
