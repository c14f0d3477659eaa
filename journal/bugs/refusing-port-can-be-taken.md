# Another process could take a gateway's port while it refused connections

A port refuses by not listening, and Linux lets two sockets share a port that neither listens on if both have `SO_REUSEADDR`. The gateway now clears
that option while it refuses.

Test: `TestNobodyTakesAPortWhileItRefuses`.

**Superseded.** The port [no longer refuses connections](../overload-handshakes.md), so that code and its test are gone.
