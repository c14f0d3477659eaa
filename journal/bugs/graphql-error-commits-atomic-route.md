# graphql-error-commits-atomic-route

**Found by** a model listing what the manual admits. A mutation wrote, failed, and reported that inside a 200, and its writes were committed.

**Cause.** Only the status and the gRPC or Connect status were read.

**Fix.** An Atomic route holds its whole body, so it reads the errors of GraphQL and JSON-RPC there, through gzip too. If the transaction has written, such an answer is `aborted`, unless the handler has called `Succeed`.
Sending it as it is would show the client results that were never stored.

**Cost.** Each body of an Atomic route that has written is searched for `"error`, after unzipping. Such a route is offered no encoding but gzip.

**Test.** `TestAnAnswerThatIsNoClearYesCommitsNothing`.

Asking every handler to call `Succeed` would cover formats of a program's own too, but would break every Atomic route that exists.
