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

- **Clients could deadlock the proxy.** If requests that wait for their second pass hold every connection, none gets it. Beyond fifteen sixteenths of its connections, HAProxy now refuses such requests and closes their connections.
  That bound comes from the plan, so it holds only once the command has run. `TestClientsCannotCrowdOutTheirOwnSecondPass` hangs without it.
- **After a `haproxy -sf` that could not bind, every `POST` failed,** since the socket was gone. `TestHAProxyServesOnAfterAReloadThatCouldNotBind` showed it. A first request now goes straight on then, up to 2.6.12 as before,
  and from 3.0 on a new connection, which `pool-conn-name` forces. The releases between may have the new rule and have no such setting, so they refuse it until a reload succeeds. We had none of them to run.

## The cost

Eight clients sent 8,000 small `POST`s with no key, each on a new connection, to a server that does nothing. HAProxy had one thread, on three cores of a busy host. The figures are its CPU for a request in µs, in three alternating runs.

| HAProxy | Before | After |
| --- | --- | --- |
| 2.6.12 | 111, 136, 102 | 235, 173, 190 |
| 3.6-dev2 | 151, 145, 145 | 235, 177, 233 |

The server saw about 20 connections in each run, before and after. Reads, keyed requests and a connection's later requests take the same passes as before.
