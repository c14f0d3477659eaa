# site-names-ignore-attempt-header

**Found by** a model testing the clients. With `AttemptHeader("Host")`, a retry under another name or port got `mismatch`.

**Cause.** The option did not cover forwarded hosts, and a route that names its host compared the port.

**Fix.** It covers them, and the port is left out.

**Cost.** None.

**Test.** `TestASiteMayHaveSeveralNamesAndPorts`.
