# Braces kept the defaults of a map within a map's entry

- **Found by:** a model trying to break the fixes.
- **How it showed:** `discounts = {autumn = 5}` under `[api.tenants.acme]` was merged with its default.
- **Cause:** The code that drops defaults looked into a map only for the last part of a key.
- **Fix:** It descends through the entries of maps with string keys.
- **Cost:** None.
- **Test:** `TestBracesReplaceAMapWithinAMapsEntry`.
- **Notes:** That left out [maps with other keys](braces-keep-defaults-under-number-keys.md).
