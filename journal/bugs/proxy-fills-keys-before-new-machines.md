# HAProxy heard of a new machine only after thousands of keys

- **Found by:** a tester, which is a model.
- **How it showed:** With six keyed modules, HAProxy was told of a new node up to 17 s late, when all that it knew had stopped.
- **Cause:** One update set up to 50,000 entries before it read the list of gateways again, and an entry can take 300 µs.
- **Fix:** An update sets the owners of keys for only 250 ms. If some are left, the next follows at once.
- **Cost:** While it is behind, the command asks the managers up to four times a second.
- **Test:** `TestAGatewayDoesNotWaitBehindTheOwnersOfKeys`.
