# A node that was paused as it refused connections stopped accepting for good

- **Found by:** a model reading the port's code, in search of [a node that had stopped](../check-path.md#not-explained).
- **Cause:** A port refuses connections by shutting its socket down, which fails `Accept`. That error was passed over only while the refusal lasted, which is 1.5 s.
  After a pause between the error and that look, it was taken for a broken listener.
- **Fix:** It is also passed over if a refusal has ended since `Accept` began.
- **Test:** `TestAPortOutlivesARefusalThatItHearsOfLate`.

**Superseded.** The port [no longer refuses connections](../overload-handshakes.md), so that code and its test are gone.
