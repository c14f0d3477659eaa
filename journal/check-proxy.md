# A check of the proxy that follows the plan

A model that wrote none of this code made this check, on a shared host with HAProxy 2.6.12 and three machines. The review is model-labelled.

Four clients that never retry added to counters through the proxy, about 15,000 times in all, and checked every count. None failed or ran twice through these steps:

- A deploy and a rollback.
- A reload by hand, and another after the `.state` file had been deleted.
- A node that stopped and started, and one that stopped just after `placewell haproxy` had been killed.
- HAProxy killed and restarted without that command, while a gateway was down.
- Two of those commands at once, while a machine joined.

Keys with `%25zz`, `%2F`, `%00`, `+` and a non-ASCII letter were each served once.

Reading the file showed two faults, which went to its author:

- The proxy's own refusal for overload lacked `Placewell-Saturated`, so the Go client did not throttle itself for it.
- The proxy refuses what is beyond four times the served rate, without regard to the caller. One greedy customer who retries can pass that, and other customers' requests on the route are then refused too.

PostgreSQL, a restore, TLS to the gateways and members of v0.8.0 were not tried.
