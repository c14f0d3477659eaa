# A POST over HTTP/1 starts only once its body is whole

## The problem

Two open bugs ran an upload twice: [behind HAProxy](bugs/haproxy-has-client-repeat-upload.md), and [at a stopping node](bugs/stopping-node-has-browser-repeat-upload.md).
Both had one cause. A handler had started while the client was still sending, the upload broke, and the client took that to mean that nothing had run.
Each earlier fix closed one way for an upload to break, and left another.

## The options

| Option | Result |
| --- | --- |
| Recognise the repeat in the proxy | It was built earlier and taken back, since it refused uploads that clients meant. |
| Linger for longer at a stopping node | It leaves the route's timeout, a crash and HAProxy. |
| Read the body into memory, as for a keyed request | It ends both bugs in three lines, but limits every POST to 8 MiB and 30 s. |
| Read the body first, and keep a large one on disk | Chosen. |

With a real gateway behind the shipped HAProxy file, 200 uploads of 7 MiB whose connection broke under the handler each ran once. Without the rule, that test fails.

The rule covers every method that RFC 9110 does not call idempotent, and not only POST and PATCH. A keyed body does not stream either, as before, because its fingerprint needs all of it.

## The order of pinning and reading

The request is pinned and matched first, so that a gateway without a lease, or a path without a route, answers before a gigabyte is sent. The match also gives the timeout.
It then gives up the pin, reads, and is pinned again, as a request that waits for its turn does. Keeping the pin would have let one slow upload hold a drain, and start
a handler on an old version long after its cut. A first draft took the route from the last version that had been pinned, which is stale after a deploy on an idle gateway.

The upload and the handler each get the route's whole `Timeout`. Sharing one would start a handler with a second left, and so fail a request in part. A stopping node waits for both.

## The quota

A fixed number of bytes is wrong on either a small disk or a large one, and several nodes may share a disk with a store server. So the spool measures the disk at each write, and
one rule decides: a caller may hold no more than is then left for others. What is left excludes twice a replica's reserve, at which a replica begins to give things up, and
excludes the spool's own total again. Greedy callers get a third, a ninth and a twenty-seventh of the spare space, and the sum stays under a half.

Bytes count as they arrive. Setting aside a declared length would let a client take the disk with heads alone. A declared length is still checked at once, so that a hopeless upload is refused unread.

Each file is a descriptor, so the same rule shares out a sixth of the connections' limit, and the files count against that limit. One file for all uploads would need no such rule, but
would need an allocator and hole punching. Named files that are opened for each write would outlast a crash.

On real processes, two nodes shared a disk of 1,500 MiB with three store servers and three managers. Forty uploads of 40 MiB from eight addresses took the free space from 1,385 MiB to 865.
Meanwhile the store took writes, and a ninth address uploaded 8 MiB. Thirteen of the forty ran. Of the rest, 23 read their 503, and four found the connection closed. A node that was killed under an upload gave back
its 200 MiB at once. One that was told to stop waited for an upload of 82 s, which ran once.

## What it costs

- A POST over HTTP/1 cannot converse with its handler, and a handler cannot turn a large one away unread.
- A large body is written and read once more, through the page cache. We did not measure what its writeback costs a store on the same disk.
- A gateway whose disk is nearly full refuses such uploads, with a 503, where it used to stream them.

## What stayed

We expected to delete the reading and dropping of an unread upload. A streamed PUT still needs it, or a browser reports an error for a success, and so does any early answer behind HAProxy.

## Tests that were replaced

Eight tests of the gateway, and four cases of the comparison with net/http, had a handler start under an unfinished POST. They now send PUT, and assert the same.
`TestAGatewaysDeathInMidUploadRunsNothingTwice` had a stand-in that ran before its body was whole. It now has a real gateway, and is no longer an expected failure.
