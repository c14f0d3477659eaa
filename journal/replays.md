# Who gets a replay, redirects, and browsers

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

## Sharing the ledger with v0.4.0

The first design wrote a format 2, which old gateways took for "may have run". No key ran twice, but `TestUpgradeUnderLoad`, which CI did not
run, found 358 violations, mostly "done became unknown". That had two causes, one in each direction.

**An old gateway could not read a new entry.**

| option | why not |
| --- | --- |
| The new digest in format 1's place | Old gateways would say 422 to honest retries. |
| Format 2 once no old gateway is left | The managers would have to track releases. Until then upgraded gateways would write weak entries, and leak them. |
| A second record for the new digest | It doubles the writes. |
| Part of the random attempt number as the digest | 64 bits cannot both keep attempts apart and guard an answer. |
| **Format 1, with an extension where old gateways ignore it** | Chosen. It is the name of a `Placewell-` header in the answer, or follows the head if there is no answer. |

The extension outlives the answer, so a key grew from 46 to 77 bytes. Trimming it off would let a stranger test guesses at a body. A release
that need not serve beside v0.4.0 can drop 29 of those bytes. The property test caught a first version that lost the extension of a trimmed answer with many headers.

**A new gateway withheld an old entry's answer from a retry without credentials.** Such a record does not say whether its request had an
undeclared credential, so that retry is byte for byte the request of a caller who left A's token out. No rule can serve one and refuse the other.
Withholding failed every retry of a program without authentication, so the answer is now given, unless it sets a cookie or forbids shared caching. A
request with a header that could be a credential is still refused, since B with a token of its own is the likely accident. What remains is an old
gateway's unmarked answer, for its 10 minutes, which that gateway would have given to anyone. Declaring the header before the upgrade closes both gaps.

## Redirects

| option | why not |
| --- | --- |
| The method and URL as part of the key's name | Reusing a key for another URL would run, and keys of v0.4.0 would be renamed. |
| Ignore the key on a GET | It does nothing for 307, and a keyed GET would run twice. |
| Free the key after a redirect | The handler that redirected has had its effect. |
| **A chain of records, each naming the requests that may follow** | Chosen. It costs a plain keyed request nothing. Hop n costs n-1 more trips to the store. |

Followers are stored as fingerprints beside the key, so they outlive the answer and a relative `Location` needs no stored URL. They do not include
credentials, since redirects set cookies and clients drop headers. Two traps were found by reasoning. `curl -X POST -L` keeps the method after a
303, so that must be allowed, but not to the same URL, where it is a retry. And "any GET may come back from another site" would let a
keyed GET's retry with a new token run again, so it applies only after other methods.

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

Releases up to a65e469 compared only `Authorization`, `Cookie`, `X-Api-Key` and the declared headers, and did not record whether a request had others.
Their keys never run again. While one of their answers is kept, an upgraded gateway compares what they did, and then:

| the retry | gets |
| --- | --- |
| has a key that `CallerHeader` scopes | the answer |
| has another header that could be a credential: any that is compared, beyond the likes of `Accept`, `Content-Type` and `User-Agent` | `unknown` |
| has the first attempt's `Authorization` or `CredentialHeader` | the answer |
| has neither | the answer, unless it sets a cookie or is marked `private` or `no-store` in `Cache-Control`; then `unknown` |
