# Running a cluster: the details

The manual had these passages until `aba8ba4a`, and now gives only what a user must know of them. They are not kept up to date.

## Ports

| Port | Server | Reached by | Protection |
| --- | --- | --- | --- |
| 7400 | Manager | Every member, and operators | Mutual TLS |
| 7410, TCP and UDP | Store | Every member, and operators | Mutual TLS |
| 7420 to 7548, TCP and UDP | Node and its processes | Nodes, managers and operators, and stores by UDP | Mutual TLS |
| 8080 | Gateway | Clients or a proxy | None, or `--tls-cert` and `--tls-key` |

Small calls and writes travel as UDP datagrams, which are encrypted with keys from their connection's TLS session. Where UDP is blocked or
loses packets, and under `GODEBUG=fips140=only`, the same messages go over TCP, which takes more CPU. Datagrams are never fragmented, follow the path's MTU,
and keep within a congestion window like TCP's. On store hosts, set `net.core.rmem_max` to 4194304 or more, so that a
short stall drops no datagrams.

Members send TCP keep-alive probes on connections that have been idle for 1 to 3 minutes, so set a firewall's idle timeout above 3 minutes. The
gateway's public port sends none, and keeps an idle connection for 15 minutes.

A node reloads `--tls-cert` within 10 s of a change. The user `placewell-node` must be able to read it, so keep it out of `/etc/placewell`.

## Addresses

A member is known by the address that it advertises: `--advertise`, or else `--listen`, or else its host's name. An address only says where to
look, and every connection proves whom it reached.

| A connection to | Proves |
| --- | --- |
| Any member | The cluster and the role, by certificate |
| A manager or an embedded store server, from its own group | The group and the member's advertised address |
| A store server, for a shard's work | The store and the shard, which the server checks again in each operation, and an embedded server's advertised address |
| A program's process | The version and the very process |

So an IP address may pass to another member at any time, and an address that `placewell replace` has freed may be used again at once. A server that is
sent another's work refuses it, and the sender looks the name up again.

Each new connection looks its name up. If the name servers are slow or silent, it uses their last answer, so only a process's first connection to
a name waits for them. A name may have several addresses, in either IP family, and they are tried 250 ms apart.

If a node's ports are published under other numbers, as by `docker run -p 17420-17548:7420-7548`, give it `--advertise HOST:17420`. Other machines
then dial its processes on the 128 ports after that one. A node that they cannot call is named, and gets no work.
