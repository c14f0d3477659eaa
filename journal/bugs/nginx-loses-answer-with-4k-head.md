# nginx-loses-answer-with-4k-head

**Found by** a model testing the clients. An answer with a 4,000-byte cookie was 504 on every retry.

**Cause.** nginx's buffer for a head is 4 KiB by default.

**Fix.** Both shipped files allow 64 KiB.

**Cost.** The proxies use more memory for each request.

**Test.** `TestProxiesPassLargeHeadsAndRefuseHTTP10`.
