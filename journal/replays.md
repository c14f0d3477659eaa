# Who gets a replay, redirects, and browsers

The lists of products' headers, and the leaving out of addresses and ports, are superseded by [callers.md](callers.md). Format 1 is no longer written.

**Problem.** An outside check of v0.4.0 found three faults. The first two were reproduced with curl on a cluster of that release.

1. A posts with `X-Auth-Token`. B reuses the key, and gets A's body and cookie, since only three headers were compared.
2. A keyed POST that answers 303 ends in 422 under `curl -L`, which repeats the key.
3. The gateway's own answers have no CORS headers.

The options below were weighed by argument. Only the chosen ones were built.

## Which headers to compare

| option | why not |
| --- | --- |
| A longer list of credential headers, or names with "auth" or "token" | It fails open on the next name. |
| All headers | A retry through any proxy or tracer would be a mismatch. |
| The headers that the handler read | `http.Header` is a map, so reads cannot be seen. |
| Credentials as part of the key's name | B would run its own request, but a retry with a refreshed token would run twice. |
| All but known prefixes, such as `X-Forwarded-` and `Cf-` | The same prefixes carry identity: `X-Forwarded-User`, `Cf-Access-Jwt-Assertion`. |
| **All but known names, and names that end like `-Trace-Id`** | Chosen. A name that is missing costs a replay, and never a leak or a second run. |

The list was written from memory of those products. It was run against real nginx, HAProxy, curl, Go and Chromium, and no CDN or mesh.
`Referer` had to be on it: Go names the previous gateway there when it follows a redirect. `User-Agent` is compared without its version
numbers, because Go's default says `1.1` or `2.0`.

A retry may also have the cookies that the stored answer added. A cookie that the answer *replaced* is not forgiven, and the first browser
test wrongly expected that it would be. The new value may be a constant, as after a logout, and then anyone could present it.

The keyed request of `BenchmarkRequest -cpu 1` went from 25.0 µs and 41 allocations to 25.4 µs and 38, in one run each on a busy host.

## What other credentials are told

`unknown` would be safe with every client, but a stranger would get 504s that proxies and monitors count as faults, and v0.4.0 documents
`mismatch`. So it stays 422, with `Placewell-Mismatch` and a text that warns against a new key. The Go client turns it into `ErrUnknown`.
Credentials are reported before the request, or a stranger could test guesses at the body.

The exact digest is 12 bytes: 8 for everything, and 4 for the credentials alone, which only choose the wording. Clients never see it.

## Sites

An outside check of v0.5.0 sent one token and key to `acme.example` and then to `globex.example`, and the second got the first's answer. `Host`
had been left out so that a retry could name another gateway.

| option | why not |
| --- | --- |
| The host as part of the key's name | The second tenant's request would run, but so would a retry under another name of the same site. |
| Compare `Host` whole | A retry at another gateway's address would be a mismatch. |
| Compare only `Host` | Many proxies replace it, and put the client's in `X-Forwarded-Host` or `Forwarded`. |
| **Compare the names in all of those and any forwarded path, but not addresses or the machine's own name** | Chosen. Clients that reach one site under several names lose replays until the program declares `AttemptHeader("Host")`. |

## Formats

v0.5.0 kept format 1 so that gateways of v0.4.0 could replay its entries, and hid the new digest in the name of a header. It also guessed
whether an entry of v0.4.0 could be replayed, from the retry's headers and the answer's cookies. The guess gave a caller with no token another's
answer. Those entries do not say who their caller was, so they are now `unknown` to everyone, and the guess is deleted.

Format 2 has a place for each field, and a key takes 32 bytes in place of 77. Older readers take it for "may have run".

| when to write format 2 | why not |
| --- | --- |
| Always | This was tried between v0.4.0 and v0.5.0, and the upgrade test found 358 violations, mostly "done became unknown". A program of v0.5.0 also reads entries itself, in `Settle`. |
| Once every node is upgraded | That program would still be running. |
| **For programs that were built with this release's library** | Chosen. The request's format in package `relay` follows the same rule. |

For older programs the gateway writes format 1, with the extension after the head. v0.5.0 reads that form, but sees that a client was told
`unknown` only in the other one. So such a request is stored as a claim that has lapsed, and its replay lacks the version and the cause.

An entry of v0.5.0 does not say which site it was for. It is withheld from every retry that names one. It is still given to a retry with the same
credentials that names only an address, because otherwise no answer would outlive an upgrade.

## Redirects

| option | why not |
| --- | --- |
| The method and URL as part of the key's name | Reusing a key for another URL would run, and keys of v0.4.0 would be renamed. |
| Ignore the key on a GET | It does nothing for 307, and a keyed GET would run twice. |
| Free the key after a redirect | The handler that redirected has had its effect. |
| **A chain of records, each naming the requests that may follow** | Chosen. It costs a plain keyed request nothing. Hop n costs n-1 more trips to the store. |

The requests that may follow are stored as digests beside the key, so they outlive the answer and a relative `Location` needs no stored URL. They
do not include credentials, since redirects set cookies and clients drop headers.

v0.5.0 also matched a follower through `X-Forwarded-Prefix`, `X-Forwarded-Host` and `X-Forwarded-Proto`. A POST to `/orders` with the prefix
`/shop` answered 303 to `/shop/orders`, and two retries with refreshed tokens passed for its next hops: three orders. A 307 to the same URL, or
a loop through a second one, had the same fault with no header at all. We had reasoned about each redirect alone, and that was the mistake.

Now no header is read. Each redirect also stores its own method and URL, and a request that has those of any earlier hop never runs. The cost is
that a keyed request cannot follow a redirect to the same path on another host, or a 307 behind a proxy that strips a prefix. Links that v0.5.0
stored lack their own URL, so they lead to no new run.

The Go client used to give each hop a new key, and reported a refused second hop as "nothing ran". Hops now share the key, and that error is `ErrUnknown`.

## CORS

| option | why not |
| --- | --- |
| Allow every origin, with credentials | Any page could watch the outcomes of its simple requests made with a user's cookies. |
| Always `*` | Browsers refuse it for requests with credentials. |
| Ask the program with a preflight of our own | A refusal would run a handler, and there may be no process to ask. |
| Only what this gateway has seen the program allow | A browser's preflight may have gone to another gateway, and is cached. |
| An option that lists origins | The default would stay broken, and the policy would be written twice. |
| **What was seen; else the origin, if a browser must have passed a preflight; else `*`** | Chosen. |

Remembering refusals as well keeps the gateway silent for programs without CORS, and for those whose proxy adds the headers.

## The exact rules

These are as of ff403fc.

Middleware never sees the gateway's own answers, such as 409, 422, 500, 503 and 504. For those, each gateway remembers the most
that the newest version has allowed each origin, on any route. The first row that applies decides:

| the request's origin | the gateway allows |
| --- | --- |
| has had answers, and none allowed it | nothing |
| has been allowed with credentials | that origin, with credentials |
| passed a preflight, perhaps at another gateway: the request has `Sec-Fetch-Mode: cors`, and a key, a JSON body, or a method such as `PUT` | that origin, with credentials |
| has been allowed without credentials | that origin, without credentials |
| has had no answer from this gateway | `*`, which browsers do not accept for a request with credentials |
