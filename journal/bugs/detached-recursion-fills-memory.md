# A recursion that did not wait filled the memory

- **Found by:** a model testing calls.
- **How it showed:** One request took its process past 1.5 GiB in 2 s.
- **Cause:** Only calls under way were bounded, and such a recursion has few.
- **Fix:** A tree may begin 32,768 recursive calls in 10 s in one process after their callers have ended. Further ones fail with `ErrRecursion`.
- **Cost:** A larger detached fan-out that was finite now fails too.
- **Test:** `TestARecursionThatDoesNotWaitComesToAnEnd`.
