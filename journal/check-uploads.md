# A test of whole uploads, resends and hidden settings

A model that wrote none of the code tested [whole uploads](uploads-are-whole-first.md), [the resend contract](clients-own-resend.md) and [the hiding of settings](settings-hidden-at-sinks.md) on real processes.

## Uploads

| Tried | Result |
| --- | --- |
| Nine sizes from 0 bytes to 3 MiB, on both sides of 64 KiB, with a length, in chunks, with a trailer, over HTTP/1.0, with `Expect`, and with Chromium's headers | Each handler read the right bytes and the trailer. |
| A hang-up, a half-close and a malformed chunk after 64 KiB, and a length that no disk holds | Nothing ran. |
| An upload that spans a deploy, a rollback, or its node's SIGTERM | It ran once, on the version that served at its end. |
| An upload during which the route comes to require a key | It was refused, and nothing ran. |
| 300 uploads that were abandoned together | All their files were freed. |
| 5,132 uploads of 700 kB by curl, on kept connections, through a drain, a deploy, another node's stop and a rollback | None failed, and none ran twice. |

Proxies, browsers and a full disk were not tried again.

## Settings

Ten ways of failing quoted a setting. Three kinds still showed it, and were then fixed.

| Way | Where it showed |
| --- | --- |
| An error quotes a key of a setting that is a map. | `why`, `logs` and the node's output |
| A goroutine panics just after the program has printed part of a line. | `logs` and the node's output |
| The program logs a slice of errors, or a `LogValuer` that holds one. | `why`, `logs` and the node's output |

## Replaced tests

The tests that now send `PUT` assert what they did before, and the rule for `POST` has tests of its own. The test of a gateway's death now has a real gateway, and allows no repeat in 200 uploads. The test of nginx's close
no longer forbids the header, and requires that a broken stream is seen as broken. None is weaker than its new rule allows.

## The contract and the assumption

We looked for a rule that ends a client's own resend and refuses no correct program. Closing every connection after one request would stop curl, which resends only on a kept one. It would not stop Chromium, which counts a
connection that it opened ahead of need as kept. Dropping a request that equals a recent one drops a real second order. So the contract stands.

The assumption about Node's `fetch` stands too, since it is nginx that adds the header, after the gateway has answered.
