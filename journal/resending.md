# Who may resend a request

At most once ends at the gateway unless the things in front of it keep it too. Three of them resend by themselves.

## Proxies

`TestProxiesResendOnlyWhatNeverRan` puts each proxy before three gateways that run a request without a key, and then drop the connection.
It reads a counter to see how many times it ran. One run each, with nginx 1.22 and HAProxy 2.6:

| settings | a lost reply | a refused POST |
| --- | --- | --- |
| nginx, default `proxy_next_upstream` | a GET ran 6 times | not tried |
| nginx, `error timeout http_503` | a POST ran once, a PUT 6 times | not resent |
| nginx, `error timeout http_503 non_idempotent` | a POST ran 6 times | resent |
| HAProxy, default `retry-on` | once | not resent |
| HAProxy, `retry-on all-retryable-errors` | a POST ran 4 times | resent |
| the two files in `deploy/` | once | resent |

Six is more than there were gateways, because nginx does not count a try on a pooled connection.

HAProxy can say what is needed: `conn-failure 503`. nginx cannot, since its `error` covers both a failed connect and a connection that broke
later. So it is told to resend only a 503, and its own errors go to a named location that reads `$upstream_bytes_sent`. If the last attempt
sent nothing, that location tries again. nginx also counts a resent 503 against the server, so `max_fails=0` is needed to keep one overloaded
route from taking out every gateway. That was reasoned from its documented behaviour, not tested. The cost is that it never learns of a dead machine.

## Go's transport

`http.Transport` resends a GET, or any request with an `Idempotency-Key`, when a reused connection breaks. With a key that is safe, but it
reports only the last send. A request can run, lose its reply, be resent unasked and be refused, and the caller sees a plain "nothing ran".
A caller that believes it and starts again with a new key runs the request twice.

Turning the resends off needs a trick, such as a body that cannot be rewound, which does nothing for a request without one. The client
counts connections through `httptrace` instead: more than one in an attempt means that something may have run, and no later refusal takes that
back. With the count removed, the test "a lost reply, then refusals" reports `ErrRefused` for a request that ran.

An answer that breaks off could be cured by reading all of it before returning, but that would hold back event streams. The body asks for a
replay instead, and skips what it has already given.

## A repeated deploy

Deploying the same binary twice used to make two versions. That looked harmless, but the copy became the build to roll back to: a pipeline
that retried its deploy step made `rollback` do nothing. Now a deploy's default id is a hash of its binary and settings, and one that repeats the
latest rollout takes that id. Dropped rollouts do not count, so a bad build fails each time. The first version of this trusted history alone, and
would have said "nothing to do" after a restore whose own rollout was dropped; it now also checks which version serves.
