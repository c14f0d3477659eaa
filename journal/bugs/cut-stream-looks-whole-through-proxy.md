# cut-stream-looks-whole-through-proxy

**Found by** a model following a lead. Through either proxy, an HTTP/1.0 client took 40 of 100 rows for all.

**Cause.** A proxy ends such a body with a plain close, whether or not it is whole.

**Fix.** Both shipped files refuse HTTP/1.0 with 505.

**Cost.** An outer nginx needs `proxy_http_version 1.1`, and a health check must speak HTTP/1.1.

**Test.** `TestProxiesPassLargeHeadsAndRefuseHTTP10`.
