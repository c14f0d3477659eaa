# A trusted proxy stayed in its client's address

Found by a model, by reading. In a chain, the second proxy often sets `X-Real-Ip` to the first one's address. Each header kept its first address even
if that was trusted, so a retry through another load balancer got `mismatch`. Trusted addresses are now dropped from the end of every header, and the
first is used only if nothing else is left.

Test: `TestATrustedProxyReportsItsClientsAddress`.
