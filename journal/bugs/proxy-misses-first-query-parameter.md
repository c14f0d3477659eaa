# The proxy did not find a key that came first in the query

- **Found by:** the rig. It was never released.
- **How it showed:** Behind the proxy, tracking made 0.50 or 0.67 remote calls, which is chance among two or three owners.
- **Cause:** The rule gave `url_param` the delimiter `&`. HAProxy then takes the query to begin at the first `&`. The test's key was the second parameter.
- **Fix:** The rule names no delimiter.
- **Test:** `TestARequestGoesToItsKeysOwner` now has the key in both places.
