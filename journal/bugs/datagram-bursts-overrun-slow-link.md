# Bursts of calls overran a slow link

- **Found by:** a model that ran members in network namespaces.
- **How it showed:** It dropped a third of the packets.
- **Cause:** A lane sent 64 KiB at once, and the stream to which it gave way ran BBR.
- **Fix:** [A congestion window, and Reno](../real-networks.md#datagrams).
- **Cost:** A batch of over 7 KB goes by TCP until the window has grown.
- **Test:** `TestTheWindowStartsSmallGrowsAndLearnsFromLoss` and `TestHeedLossReplacesBBR`.
