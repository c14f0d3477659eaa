# A second pass for every request that is not safe to repeat

**The problem.** If a gateway dies under a request, HAProxy may close the client's connection with no answer, and the client then sends the request again. Release 2.6.12 does so if the client's connection
was used before. Since April 2024, HAProxy does so if the gateway's was. The file knew only the first rule, and [a browser paid twice](bugs/newer-haproxy-has-browser-repeat-upload.md).

| Option | Outcome |
| --- | --- |
| Send first requests through the second pass too | Chosen. It holds under both rules, with no need to know which one a build has. |
| Keep the exemption up to 2.6.12 | Not built. The ordinary path would differ by release, and the oldest is the one that the checks run. |
| `http-reuse safe` | Not built. Each new connection of a client would cost a gateway one, even for a read. |

## What the first attempt broke

We took it for a change of one line. It was not, since first requests had been the way out whenever the second pass was not to be had.

- **Clients could deadlock the proxy.** If requests that wait for their second pass hold every connection, none gets it. We first had HAProxy refuse such requests beyond a bound from the plan.
  That [failed with no plan](bugs/posts-deadlock-restarted-proxy.md), and refused too much. The next section has today's rule.
- **After a `haproxy -sf` that could not bind, every `POST` failed,** since the socket was gone. `TestHAProxyServesOnAfterAReloadThatCouldNotBind` showed it. A first request now goes straight on then, up to 2.6.12 as before,
  and from 3.0 on a new connection, which `pool-conn-name` forces. The releases between may have the new rule and have no such setting, so they refuse it until a reload succeeds. We had none of them to run.

## At the limit on connections

With that refusal, a tester's 1,500 clients had 2,464 `POST`s served in 5 s and 50,396 refused. v0.9.0's file served 14,076 and refused none.

| Option | Outcome |
| --- | --- |
| Send a connection's first request straight on, beyond seven eighths of the limit | Chosen. It is the path for a socket that is gone, and needs no second connection, so new clients wait in the kernel's backlog. It costs the gateway a connection. |
| A `maxconn` of half the limit on the public `bind` | Not built. It takes only a fixed number, while HAProxy derives the limit from its open files. It would also halve the connections for reads. |
| Have the command write the bound into the file | Not built. The bound would be missing before the command's first run, and stale after a change of limits. |
| Have the file measure the limit | Chosen, for when there is no plan. No sample gives the limit, but a server's dynamic `maxconn` depends on a tenth of it, and `srv_conn_free` shows that. |

The refusal beyond fifteen sixteenths stays for a connection that has been used, since 2.6.12 has no other safe path for it. It closes the connection, so the client's retry is a first request.
Releases from 2.6.13 to 2.9 have no straight path, and still pay the cost above.

A cost remains, since a request below the bound holds two connections. With room for about 1,000, 1,500 clients sent `POST`s that take 500 ms, each on a new connection.
About 1,000 a second were served on 2.6.12 and about 900 on 3.6-dev2, where v0.9.0's file served about 1,700 on 2.6.12. Each figure is from one run of the case on three busy cores.

A measure that is taken among several requests is too low until a lone request corrects it. We first kept the old test of whether the connections divided by the bound give 1, which is false beyond twice the bound. The rules now subtract.

## The cost

Eight clients sent 8,000 small `POST`s with no key, each on a new connection, to a server that does nothing. HAProxy had one thread, on three cores of a busy host. The figures are its CPU for a request in µs, in three alternating runs.

| HAProxy | Before | After |
| --- | --- | --- |
| 2.6.12 | 111, 136, 102 | 235, 173, 190 |
| 3.6-dev2 | 151, 145, 145 | 235, 177, 233 |

The server saw about 20 connections in each run, before and after. Reads, keyed requests and a connection's later requests take the same passes as before.
