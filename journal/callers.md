# An answer goes only to its caller

**Problem.** A route admitted one address. A client at another sent the same key, with no credential, and got the first one's answer. So did a request
for another port of the same host name. Both were reproduced with curl. The gateway had a list of about 190 headers of other products that a retry
could change, written from memory, and guessed at more from the endings of their names. Every header with an address was on it.

## When the address counts

| option | why not |
| --- | --- |
| Always | A phone that changes networks is the usual reason for a retry. |
| Unless the request has any header that the gateway does not know | `Accept-Language` would switch the check off. |
| Unless it has `Authorization` or a cookie | `theme=dark` is a cookie. |
| **Unless it has `Authorization` or a header that the program declares** | Chosen. A program that declares nothing loses replays when an address changes, and leaks nothing. |

## Which address

The usual rule takes the last address that is not a trusted proxy's. With no flag given, that is the proxy's own, so all its clients would share
their answers: the leak again, under default settings. So the gateway compares the whole list of reported addresses and the connection's, and trust
only removes proxies from its end. A forgotten flag then costs replays that come through a second proxy, and nothing else. It also makes it safe to
read three headers when the proxy writes only one, since a client can add to the list and cannot remove itself.

## Ports

`shop.example:8081` may be a second site or a second gateway. The gateway knows the port that a connection reached, so that port is left out of a
direct request's site. A first draft left it out behind a proxy too, which joined a site on 8080 with one on 80. A port after an IP address counts
only behind a proxy, since a container's port is often mapped to another on each host.

## The lists

The list was first deleted, in favour of declarations with `AttemptHeader` and the new `AttemptCookie`. That lost. Two checkers that had been written
for v0.6.0 got `mismatch` for every retry, 13% of their attempts, because they number attempts in `X-Attempt`. So would each program behind a CDN or load
balancer that stamps its requests, from the moment that its nodes were upgraded. A mismatch cannot name the header, and v0.6.0 could not declare a cookie.

The leak had come only from the addresses on the list. So the list is back unchanged, and a request with no credential must repeat the address in
each of those headers. The headers in which proxies report a site are compared even with `CallerHeader`, since to forget one would join two sites.

## Redirects

Three shorter rules were built in place of reading `Location`, and run against the tests of redirects, which compare 182 chains of Go's client and
curl with plain `net/http`.

| after a stored redirect, the key may be used by | chains that end otherwise than under `net/http` | runs what should be a mismatch |
| --- | --- | --- |
| nothing | 177 | no |
| any `GET` | 112, among them each 307 and 308 of a `POST`, and so the mux's own redirect of `/orders` to `/orders/` | no |
| any method and URL that is new to the key | 0 | yes: a `POST` to another URL runs, though the first has had its effect |

The first two fail requests with no fault. The third turns a retry with a changed query into a second order. So the rule stays: the next hop is
where the `Location` leads. Gateways of v0.6.0 also need those links to follow a redirect during an upgrade.

## The upgrade

The entry's format is unchanged, since a program of v0.6.0 reads entries in `Settle`. The address and the ports are added at the end of what the
fingerprint covers, so a request with a credential and no port has the same fingerprint in both releases.

The first plan was to tell `unknown` to the retry of an earlier key without a credential, since it names no address. That withholds stored answers
from their owners, which an upgrade must not do. They are replayed as the release that stored them would have, until they expire. In the other
direction nothing is given up: a gateway of v0.6.0 cannot check an address, so it finds a mismatch. The trial's keyed requests now have a
credential for that reason.
