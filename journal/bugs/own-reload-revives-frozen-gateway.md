# The operator's own reload of HAProxy sent requests to a frozen gateway

- **Found by:** a model testing clients and connectors.
- **How it showed:** 10 of 4,484 requests hung after `systemctl reload haproxy`.
- **Cause:** [The earlier fix](reload-sends-requests-to-frozen-gateway.md) saved the gateways' health only before the command's own reloads.
- **Fix:** It is saved each second, by a rename. That costs one small synced write a second.
- **Test:** `TestAReloadSendsNothingToAGatewayThatIsDown`. It was seen to fail without the fix, and passed 20 times under load. In an earlier 20, on cores that a 51-node audit also used, HAProxy once took over 10 s to load its file. Starvation is presumed.
