# Stopping a node without breaking a request

## The problem

Placewell is upgraded by restarting every node, so whatever one stop breaks is multiplied by 600. A client cannot tell a connection that
was closed before its request was read from one that broke after it ran. So each broken connection is an `unknown`, which a correct
proxy must not resend.

The first version failed the health check, waited for its modules to move, and called `http.Server.Shutdown`. Reading it beside
net/http's source showed four faults:

- With nothing to move, the port closed at once, before any load balancer had seen the health check fail.
- With no other machine, it waited a whole minute for a move that could not happen.
- `Shutdown` closes idle keep-alive connections, racing with their next request. It also drops, unanswered, a request that it reads after
  it has begun.
- Closing a listener resets connections that the kernel has accepted and the program has not. Their clients have already sent.

## Options

`TestStoppingNodeBreaksNoRequest` has eight clients (seven HTTP/1.1, one HTTP/2) send POSTs as fast as they can, ignoring the health check,
until a connect is refused. Any other error counts as broken. Ten stops each, on four cores of a busy machine, over loopback:

| | stops that broke a request | broken in such a stop |
| --- | --- | --- |
| A notice period, then `Shutdown` ([patch](patches/leave-shutdown-only.patch)) | 8 of 10 | 2 to 7, in the seven that were recorded |
| And `Connection: close` on each response meanwhile, and a pause between closing the port and `Shutdown` ([patch](patches/leave-no-filter.patch)) | 6 of 10 | 1 to 7, in the five that were recorded |
| And a socket filter that drops new SYNs for 250 ms before the port closes (kept) | 0 of 10 | |

The second step alone bought little: it turns keep-alive clients into clients that connect for each request, and so moves the race
to the accept queue. Over a real network that window is a round trip wide, so it should be worse there; that was not measured.

The filter has a price. A client that connects in those 250 ms hears nothing until it sends its SYN again, a second later, or until its
connect timeout. That is a failed connect, which is safe to resend. A balancer with health checks has left by then and pays nothing.

## Knowing that a move cannot happen

The node could guess from its list of peers, but that is wrong when another machine is empty, and when all machines stop together. The
manager knows, so it says so in the node's orders. A module that merely has no room elsewhere still costs the full minute.

The node also used to stop waiting when its link to the leader broke, which an election does. It now waits while its lease lasts.

## nginx drew the stopped gateway nine times

Behind the shipped `nginx.conf`, 1 request of 18,522 got nginx's own 503 while one of two gateways stopped. Nothing had run, and the gateway was not at fault. nginx cannot
safely pass a request on after an `error`, so the file starts a fresh round for each failed connect. That forgets which servers were tried, and other requests turn the round robin meanwhile.
With two of three gateways down, `TestNginxFindsTheLastGatewayForEveryRequest` showed it within a second.

Letting nginx mark a failed server would also mark those that refuse, and a second list of servers for retries would have to be kept in step. So the last three rounds are hashed,
by keys that choose three servers in a row. An empty key leaves the others to round robin. The test then passed three times in three.
