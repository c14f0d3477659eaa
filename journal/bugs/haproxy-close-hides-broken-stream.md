# Behind HAProxy, Node took every broken stream for a whole one

Found by a model testing the fixes since v0.7.0, and never released. The first fix of [a repeated POST](haproxy-has-client-repeat-post.md) said
`Connection: close` in every response. That entry has the second fix, and its cost.

Test: `TestProxiesDoNotAnnounceACloseWithAStream`.
