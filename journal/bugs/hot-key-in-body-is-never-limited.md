# A crowd for a key in the body was aborted, and not refused

- **Found by:** a tester, which is a model.
- **How it showed:** Of 3,000 requests in 10 s, 44 were done, none refused and 2,956 aborted.
- **Cause:** A detail of the body got a line only while its queue grew. A crowd takes the queue to the longest wait for a lock at once, where it grows no more.
- **Fix:** The gateway tells the limiter which requests were aborted. Eight of those that were singled out prove a detail, as growth does.
- **Wrong guess:** That was enough for seven seeds of eight. In the other, the key's line took the rate of aborts for its usual rate, and kept it up. Aborts after a long queue now lower that rate.
- **Test:** `TestAHotKeyIsLimitedThoughItsWaitsAreCutOff`.
