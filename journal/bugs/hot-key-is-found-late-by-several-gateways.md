# Several gateways find a crowded key late (open)

- **Found by:** the model that fixed [a hot key's shutting out others](hot-key-shuts-out-other-keys.md), in the limiter's model. It was not run on real processes.
- **How it shows:** A record that takes 50 requests a second gets 300, beside ten for other records, through four gateways. From the 10th second to the 25th, 8 to 106 of about 150 others were refused, where 112 to 148 had been. With one gateway and five keys of one owner, 11 to 30 were.
- **Cause:** Each gateway takes its own census, and needs a few dozen requests to end before a trait stands out. It starts afresh every 8 s.
- **Test:** `TestACrowdForOneKeyAtSeveralGatewaysShutsOutNoOther` is expected to fail.
