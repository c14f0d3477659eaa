# haproxy-undoes-the-operators-edit

**Found by** a model that followed the manual for TLS gateways. It was never released. HAProxy refused the list for want of `ca-file`. That setting
was added to the file twice, and vanished both times.

**Cause.** Ten seconds after a refused reload, `placewell haproxy` wrote back the whole file as it had read it. It tried again a second later, so ten edits in eleven were lost.

**Fix.** Every write reads the operator's part afresh, and replaces only what follows the marker.

**Test.** `TestTakingAFileBackKeepsTheOperatorsEdit`.
