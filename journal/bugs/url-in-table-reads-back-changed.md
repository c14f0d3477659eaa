# A URL read back from a table with another host

- **Found by:** a model testing stored values.
- **How it showed:** `url.URL{Path: "//a/b"}` was accepted, and read back with the host `a`.
- **Cause:** A value with marshalling methods counts as unchanged if its copy marshals alike, and two different URLs can have one text.
- **Fix:** A URL's parts are compared too. Only a slash between host and path may be added.
- **Test:** `TestAURLThatWouldReadBackAsAnotherIsRefused`.
- **Notes:** Comparing the exported fields of every such type would refuse those that normalise a value or leave out a cache, which work today.
