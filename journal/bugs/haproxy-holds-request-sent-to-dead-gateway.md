# A request to a silent gateway hung behind both proxies

Found by a model testing clients and connectors. 8 of 24 requests had no answer after 75 s.

Both files relied on keep-alive probes, which Linux does not send while data is unacknowledged. Both files now name `net.ipv4.tcp_retries2`, and
the set-up installs it from deploy/proxy-sysctl.conf. It also ends the connection of a client that is silent for 25 s while it is sent data.
The first fix, `tcp-ut`, [cut healthy uploads](haproxy-cuts-waiting-upload.md).

Test: `TestProxiesProbeSilentGateways` reads the files. Only the outside case drops packets, since that needs root.
