# An Atomic route's answer could disagree with what it wrote

- **Found by:** a model's independent check of transactions, by reading.
- **How it showed:** A handler that wrote some of its body and then called `http.Error` gave `done 200` with nothing written. After an explicit `WriteHeader(201)`,
  the same error committed the half that was done. A Connect or gRPC-Web stream whose last message had a compression other than gzip was passed on, and its writes
  were dropped. A stream with no final status committed, and so did a gRPC error in a trailer with a lower-case name.
- **Cause:** The commit went by a guess at what the client would see. The guess came from the rule for hiding `unknown`, where a mistake in one direction is safe. Here neither is.
- **Fix:** An answer that is not clearly a success or an error aborts the transaction, and the client is told so. The status is the one that will be sent.
- **Cost:** Such streams cannot use another compression on an Atomic route.
- **Test:** `TestAnAtomicRouteCommitsOnlyASuccessAndRunsOnce`.
