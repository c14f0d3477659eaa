# A crowd for a key in the body is aborted, and not refused (open)

- **Found by:** a tester, which is a model.
- **How it shows:** Of 3,000 requests in 10 s, 44 were done, none refused and 2,956 aborted.
- **Cause:** A detail of the body gets a line only while its queue grows. A crowd takes the queue to the longest wait for a lock at once, where it grows no more.
- **Test:** `TestAHotKeyIsLimitedThoughItsWaitsAreCutOff` is expected to fail.
