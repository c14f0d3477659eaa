# HTTP: the details

The manual had these passages until `dfa52ece`, and now gives only what a user must know of them. They are not kept up to date.

## Requests without a key

A client may send a request again by itself, even a `POST`, if a connection that it had kept ends before it has read any of the answer. curl and Chromium do, and Go,
Node and Python's `requests` do not. Without a key, the repeat has the same bytes as a second order, so it runs as one. **If running twice does harm, give the route
`placewell.RequireKey()`.** It then refuses a request that has no `Idempotency-Key`, with status 400, unless the method is `GET`, `HEAD`, `OPTIONS` or `TRACE`.

Two things make such a repeat rare, though neither covers a lost packet or the death of a proxy:

- The shipped proxy files answer 502 or 504 for a gateway that has died.
- With no proxy, the gateway sends `100 Continue` before it runs a `POST` or `PATCH` from curl on a kept connection, or from Chromium over HTTP/1.1. They then report a break as an error, or Chromium as the status 1.
  An HTTP/1.1 connection closes after that response. The gateway knows them by their `User-Agent`, since the same 100 makes Node's `fetch` fail.
  Chromium over HTTP/2, which is what it speaks to a gateway with TLS, still repeats the request.

A browser's form cannot send a key. Put a token in a hidden field, and have the handler `Insert` it in the same transaction as its work.

## Streams

Large bodies, `Flush`, server-sent events, trailers, WebSockets and gRPC all work, within the route's `Timeout`. The gateway buffers a response
until its handler returns, flushes or has written 256 KiB. Once it has begun to send, the client has already seen the outcome `done`, so the
gateway can report a failure only by breaking the connection or stream. A gRPC or Connect stream that is between two messages ends with
the outcome's code instead. **A response counts only if it ends cleanly.**

To bound its memory, a gateway uses small buffers for a route's new streams while that route has over 64 requests open. Such a stream carries
only 16 KiB for each round trip between the gateway and the program. If many of a route's clients are slow, the gateway also buffers only 8 KiB
of a response before it begins to send.

## Uploads

An HTTP/1 client may send a request again by itself if its upload breaks. So a request that is not safe to repeat starts only once its body is whole.

| Request | When its handler starts | Limit on its body |
| --- | --- | --- |
| It has an `Idempotency-Key`, or a declared length of up to 64 KiB. | Once the body is whole, in memory. | 8 MiB, within 30 s |
| Any other `POST` or `PATCH` over HTTP/1. The same holds for a method that HTTP does not call idempotent, such as `LOCK`. | Once the body is whole. One of over 64 KiB waits on the node's disk. | The caller's quota, within the route's `Timeout` or 30 s, whichever is longer |
| Any other request, such as a `PUT`, or a `POST` over HTTP/2. | At once. The body streams. | The route's `Timeout`, which includes the handler's work |

**A body that must stream needs `PUT` or HTTP/2, and no key.** Use that if the handler must answer while the client is still sending, or must turn
a large upload away unread. The shipped proxy files reach the gateways by HTTP/1.1, so behind them it needs `PUT`.

A body that is waiting has run nothing and delays no deploy. Its request runs on the version that serves when the last byte arrives, and then has its whole `Timeout`.
A node that is told to stop waits for both the upload and the handler.

The body waits in the node's `--dir`, in a file without a name, so a crash leaves nothing behind. Uploads never use the last 512 MiB of that disk, or the last fifth of a
small one, which a store server beside the node needs. Of the free space beyond that, one caller may take a third, and all callers together less than half. The largest holder
is refused first, with a 503. A declared length that would not fit on the empty disk gets a 413. The caller is the one that the program's
`CallerHeader` names, or else the client's address, or its /64 network under IPv6. Behind a proxy that is not a `--trusted-proxy`, all clients are one caller.

If a handler succeeds without reading all of a streamed HTTP/1 body, the gateway reads and drops the rest, for up to the route's `Timeout`. A browser would otherwise miss the answer.
For a `--trusted-proxy` it does so after an error or a refusal too, which HAProxy could otherwise lose.

An HTTP/2 upload counts for up to 1 MiB of its route's quota, since the gateway takes in that much before the handler reads. One
without a length counts for nothing while the gateway waits for its client. Until over 64 KiB of a gRPC or Connect call has arrived,
it counts only for the bytes that the gateway holds.

## Differences from net/http

A handler and its client see what they would under `net/http`, except in these cases.

| Case | Under Placewell |
| --- | --- |
| A handler panics, aborts, misses a write deadline or falls short of its `Content-Length`. | The client gets `failed`, or a break if the response had begun. |
| Such a response is retried with its key. | The retry gets `failed`, or `unknown` if the break interrupted a write. |
| An HTTP/1.0 response without a length breaks off. | The connection is reset, so it cannot look whole. |
| A handler sets `Transfer-Encoding: identity`. | A stream is chunked all the same, so that a break shows behind a proxy. |
| A handler exceeds its `Content-Length` over HTTP/2. | The write returns `http.ErrContentLength`. |
| A handler answers 408, 417 or 421 to a request that has no key, and is no `GET` or `HEAD`. | The client gets 400, since it might otherwise send the request again by itself. |
| A handler does not flush. | The response may gain a `Content-Length`. |
| A keyed response is flushed. | The gateway holds back the last byte until it has stored the answer. For a redirect or an empty response, it holds back the headers. |
| A request has a key or a known length up to 64 KiB, or is a `POST` or `PATCH` over HTTP/1. | The gateway reads the body first, and sends any `100 Continue`. No read waits for the client, and a broken upload starts no handler. |
| A client leaves or half-closes. | A keyed request runs on. Over HTTP/1, a request without a key is cancelled, though not before it is 50 ms old. One that is waiting its turn in an overload is refused. |
| A handler extends a deadline. | The route's `Timeout` still applies. |
| A stopping replica cancels an event stream. | The client gets all that the handler wrote, and then a break. With a key, the outcome is `unknown`. |
| A handler writes before reading an HTTP/1 body. | The body stays readable. The connection closes afterwards if both sides streamed. |
| `http.MaxBytesReader` meets its limit. | The connection closes only if the client has more of the body to send. |
| A handler sends a 1xx response, such as Early Hints. | Only HTTP/2 clients get it, and not in a replay. Over HTTP/1.1, only a `100 Continue` that the client asked for is passed on. |
| A handler flushes an HTTP/1 response with a known length or no body, or writes over 256 KiB of one. | The connection closes afterwards, unless the request has a key. |
| A request has both `Transfer-Encoding` and `Content-Length`. | The connection closes after its response. |
| A client opens a gRPC-Web or Connect stream. | The handler sees no `Accept-Encoding`, and no offer to compress messages but gzip, so that the runtime can read the last message. |
| A client offers `Upgrade: h2c`. | The handler does not see the offer. Clients can use HTTP/2 with prior knowledge. |
| A handler calls `Hijack`. | It gets a `net.Conn` without `CloseWrite`, and must first write an HTTP status line and headers. |
| A handler calls `Hijack` over HTTP/2, or once a body is streamed. | `Hijack` returns `http.ErrNotSupported`. |
| A handler panics after it has parsed a form. | The form's temporary files are still removed. Those of a copied request are never removed, as under `net/http`. |
| A handler inspects its connection. | It sees the gateway's address, no client certificates, no `http.Pusher` and an empty `http.Server`. |
