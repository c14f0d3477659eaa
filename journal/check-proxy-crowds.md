# A check of the proxy's throttle and its recovery

A model that did not write them read the two changes, and ran HAProxy with the shipped file before real clusters. All shared three busy cores, and each case ran once or twice. The findings are model-labelled.

Each handler noted its runs. **None of about 69,000 requests ran twice,** although 20 clients a second hung up in mid-request in three of the runs.

| Event | What clients got |
| --- | --- |
| Nodes and a build of v0.8.0, their upgrade one at a time, a deploy, a rollback, a shard's addition, a node's crash | Every request was done. |
| HAProxy's crash | Only the requests of that moment failed. |
| Five of six gateways paused at once | Requests to them were lost for about 6 s, and none afterwards. |
| One of three machines stalling for 0.8 s of each second, under light sheddable traffic | Nothing was refused. |
| A program that sets `Placewell-Surplus` on its answers | Nothing was refused. |
| A greedy caller at 1,500 requests/s, also through a rollout | The modest caller lost 2 of 100 requests in the first 5 s, and then none. Beside a second cluster on the same cores, it lost 48 of 301 in the first 15 s. |
| The store's loss and restore | A route that uses no store was served until the restore began. |

Two things are worth a look, and neither gives a wrong answer:

- The throttle cut the greedy caller from 230 requests/s to 80, at a median of 6 ms, and had given back only 180 after another 5 s.
- During a restore every gateway truly fails its check, and HAProxy does not believe that of warm ones. Requests then wait in the gateways, as they do with no proxy, and 151 of 1,145 outlasted a client's 10 s.

The changes deleted no test. The one that they changed now limits HAProxy's open files in place of its connections. The manual's promises were not weakened.

**Not tried:** PostgreSQL, which the proxy does not touch, TLS, a shortage of CPU at HAProxy itself, and more than six gateways.
