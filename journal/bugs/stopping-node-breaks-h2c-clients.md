# stopping-node-breaks-h2c-clients

**Found by** a model testing the clients. A gentle restart failed requests that offered `Upgrade: h2c`.

**Cause.** A leaving gateway left `Connection: close` off any request with an `Upgrade` header, and a handler's own `Connection` replaced it.

**Fix.** Every response but a 101 closes its connection.

**Cost.** None.

**Test.** `TestALeavingGatewayClosesEveryConnectionThatIsNotUpgraded`.
