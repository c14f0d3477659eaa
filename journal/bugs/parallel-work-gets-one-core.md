# Parallel work ran on one core of a large machine

- **Found by:** a model, with a handler that divides its work by `GOMAXPROCS`, as libraries for images and compression do.
- **How it showed:** On six cores of a shared host, beside 1,000 small requests a second, the slower of two such requests took 935 ms, against 224 on v0.6.0. A pool that was made at its first use had one worker for good, not six.
- **Cause:** A process with light work kept [a single processor](../single-processor.md) on a machine of any size. It took the others back within 200 ms, but the work had been divided by then.
- **Fix:** Only a process with two processors gives one up. There that saves a tenth of the CPU in use, and such work takes at most twice as long.
- **Test:** `TestAProcessWithOverTwoProcessorsKeepsThemAll`.
