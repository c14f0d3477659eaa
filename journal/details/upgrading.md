# Restarting and upgrading servers: the details

The manual had these passages until `16730cbc`, and now gives only what a user must know of them. They are not kept up to date.

## Keys from earlier releases

A key that v0.7.0 or v0.8.0 stored is like any other. One of an older release never runs again, and `placewell lookup` shows its answer. Its retry is judged by what that release recorded.

| Stored by | A retry |
| --- | --- |
| v0.6.0 | Gets the answer from any address, since none was recorded. It gets `mismatch` if its site has a port. |
| v0.5.0 | The same, but it is told `unknown` in place of `mismatch`, and also if it names a site or has a multipart form or `Baggage`. |
| v0.4.0 | Is told `unknown`, since that release did not record who the caller was. |

Gateways of v0.5.0 did not record a key's `CallerHeader`. So a deploy or rollback that changes it is refused until their keys have expired, which
takes twice `--keep-keys`.
