# A type that embeds a URL read back as another

- **Found by:** a model testing tables, as a lead.
- **How it showed:** `struct{ url.URL }` with the path `//a/b` was stored, and read back with the host `a`.
- **Cause:** The check of a URL's parts looked only for `url.URL` itself, while such a type inherits its methods.
- **Fix:** The check follows a sole embedded field, unless the outer type marshals otherwise. A type with more fields is refused at start-up already.
  Calls need no fix, since they copy a URL by its structure whenever its methods would change it.
- **Cost:** None.
- **Test:** `TestAURLThatWouldReadBackAsAnotherIsRefused` now tries such types. `TestATypeThatEmbedsAURLKeepsItsParts` covers calls, and always passed.
