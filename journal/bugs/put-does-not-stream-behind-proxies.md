# A PUT did not stream behind the shipped proxies

- **Found by:** a tester, which is a model.
- **How it showed:** A slow `PUT` with a declared length got 408 from HAProxy after 30 s. Behind nginx no handler started before its body had ended.
- **Cause:** HAProxy waited for the first 128 KiB of every body. nginx buffers requests.
- **Fix:** HAProxy waits only for a body that a gateway also needs within 30 s, which is one with a key or of up to 64 KiB. It also [waits for a `POST` or `PATCH`](proxy-no-longer-resends-100kb-post.md) of up to 128 KiB.
- **Cost:** HAProxy may not resend a refused `PUT` of 64 to 128 KiB that has no key.
- **Not fixed:** nginx. The file finds another gateway after a failed connect by passing the request again from an error page, which needs the body kept. Without that it would need `proxy_next_upstream error`, which also repeats a request that has run. This is by reading, and was not tried.
- **Tests:** `TestALargeUploadWithoutAKeyIsNotHeld`, which fails without the fix. `TestNginxStreamsAPut` is an expected failure.
