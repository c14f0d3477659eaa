# A client's own resend of a request without a key

## The problem

A node dies under a POST on a kept connection, and [the client sends it again](bugs/curl-resends-unkeyed-post.md) without being asked to. It does so only if it has read nothing.
So the idea was to give it something to read, before the handler starts, in a way that breaks no ordinary client.

## What each client does

A mock server on loopback sent some early bytes, and then answered, closed or reset. Each client fetched a page, posted on the same connection, and fetched again.
They were curl 7.88, Chromium 156, Go 1.26, the `fetch` of Node 20.20 and 26.10, the `http` module of Node 20.20, and Python's `requests` 2.34. Each cell is one try.

Over HTTP/1.1, with no proxy:

| Early bytes | curl | Chromium | Node's `fetch` | Python | Go, and Node's `http` |
| --- | --- | --- | --- | --- | --- |
| None | **Runs twice** | **Runs twice** | Right | Right | Right |
| `100 Continue` | Right | **Reads a close as an empty 200** | **Fails with no fault** | Right | Right |
| `102 Processing` | Right | **Reads a close as an empty 200** | Right | **Takes it for the answer, and gives the real one to its next request** | Right |
| `HTTP/1.1 `, the start of the answer | **Runs twice** | **An empty 200 after a close, and twice after a reset** | Right | Right | Right |
| `100 Continue` and the start of a second one | Right | Right: an error, or the status 1 | **Fails with no fault** | Right | Right |

With TLS, curl and Chromium did the same for the first, second and last row, except that Chromium reported an error in place of the status 1.

Behind the shipped files, with no fault unless one is named:

| Early bytes | HAProxy 2.6 | nginx 1.22 |
| --- | --- | --- |
| None, and the server dies | 502, and one run, for all | 504, and one run, for all |
| `100 Continue` | Node's `fetch` fails. | Node's `fetch` fails. **Every other client's next request hangs**, since nginx passes on the rest of the connection as one body. |
| The same, and the answer closes its connection | Node's `fetch` fails. | Node's `fetch` fails. |
| `102 Processing` | Python takes it for the answer. | Python does too, and the others' next request hangs. |
| `100 Continue` and the start of a second one, and the answer closes | Node's `fetch` fails. A death gives 502. | Node's `fetch` fails. A death gives an error, or has Chromium wait. |

Over HTTP/2:

| Early response | curl | Chromium |
| --- | --- | --- |
| None | **Runs twice** after a reset | **Runs twice** |
| 100 | Right | **Runs twice** |
| 103 | Right | Runs once, but **`fetch` reads a close as a 200** |

The last cell looked right in the mock, whose page used `XMLHttpRequest`. We had built it before the test with a real gateway and `fetch` showed the false 200.

## What we built

No early bytes suit everyone, so "send it on every kept connection" would have failed each such POST of Node's `fetch`, after it had run. The gateway sends the last row of the first table,
and only where it helps and was seen to be safe:

- The client says that it is curl, on a kept connection, or Chromium over HTTP/1.1, which counts a connection that it opened ahead of need as kept. Over HTTP/2, only curl gets a plain 100.
- No proxy shows itself, by a header or as a `--trusted-proxy`. The shipped ones answer for a dead gateway anyway.
- The connection did not spell `Host` in lower case, as Node's `fetch` does even when it passes on a browser's `User-Agent`.
- The connection closes after the answer, for an nginx that does not show itself. So such a POST costs its client a new connection.

This goes by what a client says of itself, which is why it is a courtesy and not a promise. Other programs that use libcurl, and other browsers, get nothing.
For Chromium over HTTP/2 we could have made a death end in a reset. A TCP relay can turn that into a close, and a false success that we cause is worse than a repeat that the client causes.

`TestNoStockClientPaysTwiceOrIsToldThatItHasPaid` runs the clients against a real gateway: direct, with TLS, over HTTP/2 and behind both proxies.

## What is left is a contract

**A request without a key that a client sends again is a new request, even if the client did that by itself.**

The repeat has the same bytes as a second order that the client means, and may arrive at another gateway. Any rule that drops one drops the other, so it would refuse a correct client, or
answer it with the first order's result. HAProxy's file [once tried](bugs/haproxy-has-client-repeat-upload.md), and refused uploads in plain use.

Nor can the first request be made safe. The gateway cannot know that the client has read the 100: the packet can be lost with the machine, a reset can overtake it, and a proxy can die
too. Waiting for TCP's acknowledgement would cost a round trip, and proves only that the client's kernel has it. Some clients repeat a request whatever they have read.

Only the client knows whether two requests are one, and a key is how it says so. Refusing every POST without a key would end the case, and would also refuse every browser's form and every
program that follows the manual. So a route says whether it needs one, with `placewell.RequireKey()`, and the examples do where running twice does harm.

The gateway refuses such a request before it reads a large body. The process checks again and answers 400, so the option holds even if a gateway or manager drops the field.
