# HAProxy did not resend a refused POST of 64 to 128 KiB

- **Found by:** a tester, which is a model.
- **How it showed:** One gateway of three refused every `POST`. A third of the `POST`s of 100 kB with no key came back refused.
- **Cause:** To let a `PUT` stream, HAProxy had stopped waiting for any body of over 64 KiB with no key. It resends only a request that is whole in its buffer.
- **Fix:** It waits for a `POST` or `PATCH` of up to 128 KiB, since those never stream. Such a body must arrive within 30 s, as in v0.9.0.
- **Test:** `TestARefusedPostThatFitsTheBufferIsResent`.
