# Without its command, HAProxy ignored its health checks for ever

- **Found by:** a tester, which is a model. It was never released.
- **How it showed:** `placewell haproxy` was down, and four of five nodes stopped. HAProxy went on sending three fifths of the requests to them.
- **Cause:** The plan told HAProxy to doubt its checks if few passed, and only the command ended that doubt.
- **Fix:** Those entries hold a time 10 s ahead, which the command renews. The time is read in the frontend, since `force-persist` is judged before a backend's rules, as a first attempt showed.
- **Test:** `TestChecksAreBelievedOnceTheCommandHasStopped`, which fails without the fix.
