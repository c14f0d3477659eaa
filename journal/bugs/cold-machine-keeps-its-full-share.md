# A slow machine kept its full share behind the proxy

- **Found by:** a model trying public reports of other systems.
- **How it showed:** A machine that could give 13 quotes a second got 50, and 22% of all quotes failed beside three idle machines.
- **Cause:** Each route had round robin, with weights that fell only for CPU and lost packets.
- **Fix:** A gateway starts slowly, and is [passed over while requests pile up there](../proxy-routing.md#choosing-among-a-routes-machines).
- **Tests:** `TestAGatewayThatHangsIsPassedOver` and `TestAGatewayThatHasJustStartedGetsItsShareGradually`.
