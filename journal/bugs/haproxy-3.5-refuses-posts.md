# HAProxy 3.5 refused every request that needed a second pass

- **Found by:** a tester, which is a model.
- **How it showed:** A `POST` on a kept connection got 503, while all gateways were healthy.
- **Cause:** From 3.5 on, HAProxy shuts itself in an empty directory by default, and could not reach its own socket.
- **Fix:** The file says `chroot /` to those releases.
- **Test:** Every test that sends a `POST`, such as `TestAConnectionsFirstRequestGetsAnErrorIfItsGatewayDies`, when `HAPROXY` names such a release.
