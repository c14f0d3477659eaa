# Secrets, the judge and streams, tried beside rollouts

A model that had not written them tried these on three managers, a store and three nodes, with 100 requests a second. Every module was resumable, so that a standby was always there to adopt.
After each step it asked every gateway for its build and its secret.

| step | result |
| --- | --- |
| A rotation, and then a rollback | The earlier build had the new value. |
| A rotation while a bad build starts, and one while it is judged | The build was rolled back, and the rollback had the new value. The standby, which had the old one, was not adopted. |
| A rotation that is aborted, and then a rollback | The same. |
| The leading manager is killed during a rotation | The rotation ended, with the new value. |
| A module grows from 50 to 300 MiB through its settings | The version was measured again, and judged good. At 500 and 2,000 MiB it was dropped for its size. None of 9,667 requests failed. |
| 150 event streams through a rotation | They ended over 1.9 s. |
| An urgent deploy while a bad one is judged | The rollback dropped it, as the manual says of any queued deploy. |

No wrong value or verdict was found. One message is too gloomy: a `secret set` that a rollback overtakes fails with "dropped", although that rollback serves the new value.

Not tried: PostgreSQL, a restore, members of v0.8.0, and the margins for latency and CPU.
