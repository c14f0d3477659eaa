# HAProxy kept a gateway's old address

- **Found by:** a model trying public reports of other systems.
- **How it showed:** Three nodes came back under their names at new addresses. Every request failed, and the command said that HAProxy followed the plan.
- **Cause:** The file held host names, which HAProxy looks up only as it loads.
- **Fix:** The command looks the names up, and [sets the addresses through the socket](../proxy-routing.md). It also names the gateways that are down.
- **Test:** `TestAGatewayIsFollowedToItsNewAddress`.
