# streams-take-every-descriptor

**Found by** a model testing overload. With 4,096 descriptors, one route's event streams stopped every other route and the health check.

**Cause.** The quota of requests ignored the limit on open files.

**Fix.** It is at most 70% of that limit, so that all routes together stay within the seven eighths for connections.

**Cost.** Fewer streams under a low limit.

**Test.** `TestRequestsLeaveDescriptorsFree`.
