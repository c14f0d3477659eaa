# A replay passed a route's check of the address

A client that a route forbids by its address sent another's key, and got that client's answer. So did a request for another port of the host. The
fingerprint left out addresses and ports so that a retry could travel another way. It now has the address unless the request has a credential, and
any port that is not the gateway's own: see [callers.md](../callers.md).

Tests: `TestWithoutACredentialAnAnswerGoesOnlyToItsAddress`, `TestSitesAreToldApartByTheirPortsAndGatewaysAreNot`, `TestKeysWithCurlThroughGatewaysAndProxies`.
