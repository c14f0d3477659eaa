# An answer with 100 headers was a 502 behind HAProxy

Found by a model testing clients and connectors. The file left `tune.http.maxhdr` at 101, and its buffer had no room for a head of 64 KiB with
HAProxy's own bookkeeping. Both now fit any such head. Each busy buffer takes 128 KiB in place of 64.

Test: `TestProxiesPassLargeHeadsAndRefuseHTTP10`.
