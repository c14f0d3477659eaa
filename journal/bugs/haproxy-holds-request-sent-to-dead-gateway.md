# A request to a silent gateway hung behind both proxies

Found by a model testing clients and connectors. 8 of 24 requests had no answer after 75 s.

Both files relied on keep-alive probes, which Linux does not send while data is unacknowledged. HAProxy's servers now have `tcp-ut 25s`, also as
`placewell haproxy` writes them. nginx has no such setting, so its file names `net.ipv4.tcp_retries2` with its other kernel settings. There is no cost.

Test: `TestProxiesProbeSilentGateways` reads the files. Only the outside case drops packets, since that needs root.
