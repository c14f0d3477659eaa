# Renaming a wildcard hid a failing route

- **Found by:** a model, in an earlier round.
- **How it showed:** The route counted as a new one, and so was compared with nothing.
- **Fix:** Its case passes on the rebuilt code, in which a wildcard's name is no part of a route's identity.
- **Test:** `TestBadBuildsAreUndone`, row "a renamed wildcard fails".
