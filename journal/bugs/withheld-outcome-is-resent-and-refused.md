# A request that had committed was told `refused`, after a resend that its client hid

- **Found by:** a tester, which is a model, in the first fix of [a retry that was told `unknown`](retry-is-unknown-after-done.md). It was never released.
- **Cause:** That fix closed the connection without a byte. curl took it for the end of an idle connection and sent the request again, to a gateway that by then had no lease.
- **Fix:** Over HTTP/1 the gateway answers 502 with no outcome, as a proxy does when a gateway dies. No outcome has that status. An HTTP/2 stream is still reset, which no client resends.
- **Test:** `TestAKeyThatCannotBeTracedGetsNothingThatAClientWouldResendUnseen`.
