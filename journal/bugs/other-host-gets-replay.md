# other-host-gets-replay

**Found by** a model checking v0.5.0 from outside. One key sent to two hosts got the first host's answer at the second.

**Cause.** The host was not compared.

**Fix.** A replay needs the same site: the host names and any forwarded path.

**Cost.** A site with several names must declare `AttemptHeader("Host")`.

**Test.** The tests of sites in `internal/gateway`. The case passes.
