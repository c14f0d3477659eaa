# The Go client sent an empty POST to another site twice

- **Found by:** a model trying to break [an earlier fix](client-repeats-post-at-other-site.md).
- **How it showed:** After a 307 to a server that is no gateway, a reused connection broke, and one `Post` of an empty buffer made two charges.
- **Cause:** Go's transport resends a request with a key. The client stopped that by hiding how to get the body again, but `http.NoBody` needs no getting.
- **Fix:** The key's header is spelled in lower case at such a site. Go's transport then sees no key, whatever the body, and the server sees the same header.
- **Not taken:** Replacing `http.NoBody` with an empty reader, as was done for a nil body, sends it chunked, which some sites refuse. That has gone too.
- **Cost:** None. As for any Go client, an empty request is sent again if an HTTP/2 server resets it as malformed.
- **Test:** `TestAnotherSiteIsSentNoEmptyRequestTwice` failed before the fix.
