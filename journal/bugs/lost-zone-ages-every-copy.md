# The loss of one zone ages the copies in the others (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With a lease of 20 s, 54 of 401 reads in the other zones were refused, from 4 s to 7 s after the loss.
- **Cause:** `copyTree.seat` gives places in the order of the addresses, so all the sources of a node can lie in one zone.
- **Test:** `TestEveryCopyHasASourceAfterTheLossOfAnyZone` is expected to fail.
