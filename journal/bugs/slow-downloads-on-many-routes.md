# slow-downloads-on-many-routes

**Found by** a model checking v0.5.0 from outside. Slow downloads over many routes took gigabytes.

**Cause.** The limit on wide streams was for each route.

**Fix.** There is one for the whole gateway too.

**Cost.** Streams are narrow sooner.

**Test.** `internal/gateway/quota_test.go`. The case passes.
