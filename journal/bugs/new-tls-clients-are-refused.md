# Many new TLS clients have requests refused (open)

- **Found by:** a model that [checked the signs of overload](../check-handshakes.md).
- **How it showed:** A new pool began at 70 to 80% of a gateway's best rate, and 933 requests were refused in its first 3 s.
- **Cause:** A client dials for each request until it has enough connections, and a handshake costs more than a request. The node takes a lasting crowd of handshakes for an overload, and the gateway refuses at once to end the dialling.
- **Why it is open:** A burst of twice the capacity begins with the same crowd. To serve through it, the gateway would have to guess its capacity, and a wrong guess brings back [the collapse](tls-handshakes-starve-requests.md).
  The refusals run nothing and are safe to retry, so we added no such rule. We considered one that compares dials with answers, but did not build it.
- **Test:** `TestManyClientsThatConnectAtOnceByTLSAreNotRefused` is expected to fail. It gives the gateway the node's sign of a crowd, and makes no real handshakes. It showed the bug in 20 runs of 20 beside a CPU load.
