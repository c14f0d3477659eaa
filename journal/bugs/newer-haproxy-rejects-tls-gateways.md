# HAProxy 3.3 checked a gateway's certificate against the client's Host

- **Found by:** a tester, which is a model.
- **How it showed:** With TLS at the gateways, every request got 503, and the gateways were marked down.
- **Cause:** From 3.3 on, HAProxy sends the request's `Host` as the SNI, and verifies the certificate against it.
- **Fix:** The file says `no-sni-auto` to those releases.
- **Test:** `TestAGatewaysCertificateNeedNotNameTheSite`, which fails without the fix under 3.6-dev2.
