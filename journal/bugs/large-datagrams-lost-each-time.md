# A lane kept reopening on a path that lost its full datagrams

- **Found by:** a model that ran members in network namespaces.
- **How it showed:** Once the MTU had fallen, 6 calls of 20 took 100 to 350 ms.
- **Cause:** Its size was fixed, and its probes were empty.
- **Fix:** [Probes have the full size, which follows TCP's](../real-networks.md#datagrams).
- **Cost:** One full packet for each probe.
- **Test:** `TestDatagramsFollowTheMTUOrGiveWay`.
