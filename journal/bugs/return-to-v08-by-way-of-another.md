# A build of v0.8.0 could return unasked by way of another

- **Found by:** a model, as it restored the guard's test of a revival. Nothing had run into it.
- **Cause:** The guard passed any build of v0.8.0 while one of that release served, even if the serving one lacked the type. A second rollback then reached a build that drops what later ones have added.
- **Fix:** It passes only the types that the serving build stores too.
- **Test:** `TestABuildOfV08SharesNoMarshalledTypeUnasked`.
