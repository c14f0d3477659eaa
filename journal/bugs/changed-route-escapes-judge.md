# A build with a mistyped route was not judged

- **Found by:** a model, in an earlier round.
- **How it showed:** Every request got 404, and `deploy` said that there were no requests.
- **Fix:** Its case passes on the rebuilt code, in which a 404 or 405 for a route that is gone counts as lost.
- **Test:** `TestBadBuildsAreUndone`, row "one route is gone".
