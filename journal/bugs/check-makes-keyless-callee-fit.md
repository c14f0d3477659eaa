# A check vouched for a module that it only called

- **Found by:** a tester, which is a model, in [the fix for a keyless reader](sweep-runs-beside-a-keyless-reader.md). A vault's `Check` called a module with no key, which read the table. The sweep then ran there, and spoilt 20 of 20 records.
- **Cause:** The mark of a check travels with its calls, and any read under it counted.
- **Fix:** The mark names the module whose check it is, and only that module's reads count.
- **Test:** `TestACheckVouchesForNoModuleThatItCalls`.
