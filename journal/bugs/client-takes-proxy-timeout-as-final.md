# client-takes-proxy-timeout-as-final

**Found by** a model following a lead. A proxy's 524 was returned as the final answer to an order that was made.

**Cause.** Only 502 to 504 raised a doubt.

**Fix.** For a keyed request, so do 408, 499 and every 5xx but 501 and 505.

**Cost.** A proxy's lasting 500 takes a minute to become an error.

**Test.** `TestAProxysErrorIsNotFinal`.
