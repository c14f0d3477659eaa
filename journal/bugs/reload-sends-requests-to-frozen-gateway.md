# A reload of HAProxy sent requests to a frozen gateway

Found by a model testing clients and connectors. 7 of 5,170 requests hung, on a node that had been frozen for 25 s.

A new worker takes every server for healthy until its first check. `placewell haproxy` now saves the servers' state before a reload, and the backend
loads it. Giving no weight to machines that the managers call down was rejected, since a stale list would then cost more than a hop. There is no cost.

Test: `TestAReloadSendsNothingToAGatewayThatIsDown`.
