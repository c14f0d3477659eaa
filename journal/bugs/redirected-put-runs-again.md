# A keyed PUT that is redirected to another host runs again (open)

The manual admits it, as a model that read it noted. A handler that does its work and then redirects a `PUT` or `DELETE` to its own path at another
host runs once more there.

The gateway cannot tell that from a handler that only redirects to its canonical host, whose second run is the first to do any work. No fix has been
tried yet. One would have the program say which it is.

Test: `TestAKeyedPutRunsOnceAcrossHosts`, as an expected failure.
