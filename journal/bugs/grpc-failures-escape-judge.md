# grpc-failures-escape-judge

**Found by** a model reading the manual, which admitted that a build which fails only in gRPC is called good.

**Cause.** The judge saw only the HTTP status, which is 200.

**Fix.** The gateway counts a gRPC error as the failure or rejection that it stands for. An error inside the body of a gRPC-Web or Connect stream is still not seen.

**Cost.** One more lookup in each response's header.

**Test.** `TestAGRPCErrorIsNoAnswer`.
