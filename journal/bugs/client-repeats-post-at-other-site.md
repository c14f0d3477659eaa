# client-repeats-post-at-other-site

**Found by** a model following a lead. After a 307 to a server that is no gateway, one `Post` made four bookings.

**Cause.** The client took every host to honour its key.

**Fix.** After a redirect to another host, it sends again only what never left, until that host has given an outcome. It also keeps Go's own transport from resending.

**Cost.** A break on the way to another gateway's host is `ErrUnknown`, where a retry might have found the answer.

**Test.** `TestAnotherSiteIsSentNothingTwice`.
