# grpc-unknown-reads-as-failed

**Found by** a model testing the clients. An unknown request reached a gRPC client as INTERNAL, and a client that took a new key charged twice.

**Cause.** grpc-go always flushes its head, after which the gateway could only reset the stream.

**Fix.** A stream of gRPC, gRPC-Web or Connect that is between two messages ends with the outcome's code. Inside a message, or when the connection breaks, the client library chooses the code, and no server can change that. So the manual now says that only the `placewell-outcome` metadata proves a refusal or a failure.

**Cost.** None that was measured.

**Test.** `TestAStreamOfMessagesEndsWithItsOutcome`.
