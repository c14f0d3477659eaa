# grpc-handler-unavailable-reads-as-refused

**Found by** a model following a lead. A handler passed on another service's UNAVAILABLE after a charge, and its client charged three times.

**Cause.** Only a handler's HTTP 503 was replaced.

**Fix.** A handler's code 14, in its head or trailers, and Connect's unary `unavailable`, become unknown. Its INTERNAL and ABORTED stand, as its 500 and 409 do, since no stock client resends them. A code inside the body of a gRPC-Web or Connect stream is not rewritten.

**Cost.** Such an error loses its details.

**Test.** `TestAHandlersOwnUnavailableIsNotPassedOn`.
