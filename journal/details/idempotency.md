# Retrying safely: the details

The manual had these passages until `70957438`, and now gives only what a user must know of them. They are not kept up to date.

## The Go client

```go
c := &http.Client{Transport: &client.Transport{}} // github.com/placewell/placewell/client
response, err := c.Post(url, "application/json", body)
```

The client adds a key to every request but a GET, HEAD, OPTIONS or TRACE, and never takes a new one. It retries refusals, broken connections, handshakes that time out, and a proxy's server errors and
timeouts, and counts its retries in `Retry-Attempt`.

- It retries for a minute, which `Patience` changes. That time starts again when a keyed request first loses its answer, as at a proxy's timeout.
- By default, it waits for as long as the key is `running`. It begins no other retry over 90 s after the first attempt, since the key might expire. A `Patience` that you set is the whole time,
  `running` or not. Set one behind a proxy that waits for over a minute, and make it longer than the route's `Timeout`.
- If a keyed response breaks off, it fetches the rest, provided that the key still has the same answer.
- After a redirect to a host that is no gateway, it sends nothing twice.

Go's own `http.Transport` is not enough. It silently resends a keyed request after a broken connection, so a 503 from it does not prove that no attempt ran.

| It returns | When |
| --- | --- |
| The response | The outcome is `done`, `failed` or `aborted` with status 500, or the request was rejected and no attempt ran. |
| `client.ErrRefused` | No attempt ran anything. |
| `client.ErrAborted` | A conflict or a fault kept an Atomic route from writing anything. You may send the request with a new key. |
| Any other error | An attempt may have run, or a request was redirected and then failed. |

**An error means that the request may have run, unless it proves otherwise.** `client.MayHaveRun(err)` is false only for `ErrRefused` and `ErrAborted`, whatever cancelled the request's context.

```go
switch response, err := c.Do(request); {
case err == nil:             // The response is final.
case client.MayHaveRun(err): // Send it again only with the same key.
default:                     // It had no effect, and may be sent with a new key.
}
```

The transport's errors are of type `*client.Error`, which has the key and the request's ID. `http.Client` has errors of its own, which have neither: one for a redirect that it does not follow, and one for its `Timeout`.
To be sure of having the key, set the header yourself. Do not test for `client.ErrUnknown`, which is deprecated, since those errors do not match it.

## Who gets a replay

A replay skips your program's authentication, so **an answer goes only to its caller**. A retry must repeat the method, path, query, body,
site and **every header and trailer**. If it has no credential, it must also come from the same address.
Only these may change:

- headers that describe one attempt's transport, proxies, traces or retry count, such as `Accept-Encoding`, `Cf-Ray`, `traceparent`
  and `X-Request-Id` ([the whole list](../../internal/gateway/attempt_headers.go));
- the pairs in `Baggage` with which Sentry describes a trace;
- cookies of load balancers and analytics, such as `AWSALB`, and up to six cookies that the answer itself added;
- the headers and cookies that your program declares below;
- the boundary of a `multipart/form-data` body;
- a `GET`'s `If-None-Match` and `If-Modified-Since`, unless the answer was 304;
- the order of headers, cookies and the pairs of `Baggage`, the version of HTTP, and the version numbers in `User-Agent`.

Any other request gets `mismatch` and does not run. The header `Placewell-Mismatch` says why:

| Value | What differs |
| --- | --- |
| `request` | The method, URL or body |
| `credentials` | The site, the address or a header, as after a token is refreshed. A retry that does not accept the stored answer's `Content-Encoding` gets this too. |

Treat a `credentials` mismatch as `unknown`, and retry with the first attempt's headers, even if its token has expired.

## Declaring headers

These options of `placewell.Define` apply to the whole program:

| Option | Effect |
| --- | --- |
| `AttemptHeader(name)` | This header may change too, as that of an in-house tracer does. It must not identify the caller. |
| `AttemptCookie(name)` | The same for a cookie. |
| `CredentialHeader(name)` | This header is a credential, as `Authorization` is. Declare `Cookie` or `X-Api-Key` if it always says who the caller is. If you declare `Host`, or a header of which any part may normally change, it must be repeated exactly, but does not count as a credential. |
| `CallerHeader(name)` | This header identifies the caller, and each caller has its own keys. Only the site is compared, and no other header. The address is compared only if you declare that, as below. |

Use `CallerHeader` only behind a proxy that authenticates the caller and overwrites the header. A keyed request that has it on several lines is
rejected. Such a program pays a third durable write for each keyed request, which records the header's name with the key.

A retry across a deploy or rollback that changes any of these options may get `mismatch` or `unknown`, and does not run.

**A key belongs to the `CallerHeader` under which it was first used.** After you add, rename or remove that option, nothing proves who used an earlier key. So that key is `unknown`
to every caller, for a little over twice the time for which keys are kept. New keys run as usual. There are two exceptions:

- If the former build had no `CallerHeader`, a true retry still gets its answer.
- A key whose attempts were all refused stays free, unless two of them overlapped.

## Addresses

A request has a credential if it has `Authorization`, a `CredentialHeader` or the `CallerHeader`. Its retry may then come from any address. A cookie that may change is no credential. If your
program checks the address as well, declare `CredentialHeader("X-Forwarded-For")`, and every retry must then keep its address.

Without a credential, the caller is the client's IP address. Tell every node which proxies may report that:

    placewell node --trusted-proxy 10.0.0.100,10.0.2.0/24 ...

| The connection comes from | The address is |
| --- | --- |
| A trusted proxy | The last one in `X-Forwarded-For`, `Forwarded` or `X-Real-Ip` that is not itself trusted, or the first if all are |
| Anything else | The connection's |

Name only proxies that add their client's address, as the shipped ones do. The flag changes nothing that a handler sees.

A retry must also repeat any earlier addresses in those headers, and the address in a product's own header, such as `Cf-Connecting-Ip`. So the clients of a proxy that you
have not named are still told apart, but their retries must pass through that same proxy.

## Sites

An answer for `acme.example` is never replayed to a request for `globex.example` or `acme.example:8001`. That request gets `mismatch` and does
not run, so give each request its own key.

A request's site is the host names and ports in `Host`, `X-Forwarded-Host`, `X-Forwarded-Port` and `Forwarded`, and any path that a proxy reports,
such as `X-Forwarded-Prefix` ([the whole list](../../internal/gateway/site.go)). Ports 80 and 443 are the same as none. A retry may go to any gateway, so these are
left out of the site:

- an IP address, `localhost` or the gateway's own host name, and the gateway's own port after one of those;
- in a request that no proxy has added an address to, the gateway's own port after any name, and any port after an IP address.

If clients reach one site under several names or ports, declare `AttemptHeader("Host")`.

## Retention

| Record | Kept for | Flag of `placewell node` | A later retry |
| --- | --- | --- | --- |
| Answer | 10 minutes | `--keep-answers` | is told `unknown`, and does not run |
| Key | 6 hours | `--keep-keys` | runs as a new request |

Both times count from the end of the first attempt. A redirect is kept for as long as its key. Once it is followed, it is kept for twice that time from then on, which costs
the next request one more durable write for each redirect before it. An answer over 512 KiB, or an upgraded connection, is not stored, so its retry is told
`unknown`. A key takes 32 bytes in each copy of the store, plus the engine's overhead. With `CallerHeader` it has a second such record, which is kept twice as long.

## When the store loses writes

A stored answer tells the client that the request's writes were made, and those may be in any shard. So when an operator lets one shard go on without some of its
writes, every earlier answer becomes `unknown`. Generations gives the rules. Three more concern only keys:

- Once `status` shows the loss, a retry that would get a stored answer is `refused`, until that shard serves again.
- The version that follows the command can settle a key that was `unknown` already.
- If the record of a key's `CallerHeader` was lost, a retry under another `CallerHeader` runs again.

## Redirects

Clients repeat the key when they follow a redirect, so one key covers the whole chain. Each method and URL
runs at most once under the key, and a client that retries the first request gets each stored answer in turn.

| After | The next request may be |
| --- | --- |
| 307 or 308 | The same method and body, at the path and query of the `Location` |
| 301, 302 or 303 | A `GET` or the same method, at the path and query of the `Location` |
| Any redirect of a method other than `GET` | Also any `GET`, since a proxy may rewrite the path and another site may choose it |

A request that fails after a redirect is `unknown`, and not `failed`, since those before it have run.

The next request may have new headers, and your program authenticates it as usual. **A request with the method, path and query of an earlier one in the chain
is its retry**, whatever its host, scheme, headers or body. So a keyed request cannot follow a redirect that changes only the scheme, host or port, or only sets a cookie.
It gets `mismatch`, with a text that says so. Have clients send such requests straight to the final URL.

## Browsers

A page on another origin can read outcomes if your CORS middleware allows the header `Idempotency-Key`. The gateway adds its own headers to
`Access-Control-Expose-Headers`.

Your middleware never sees the gateway's own answers, such as a 503. For those, the gateway repeats what your program has allowed that origin.
Until it has seen that, it allows credentials only to a request that must have passed a preflight, allows `*` to others, and withholds
`TellCauses`. A proxy that handles CORS should replace these headers, and not add to them. A refused preflight is a network error to the page.
