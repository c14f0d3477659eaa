# Two large results got a healthy process replaced

- **Found by:** a model testing under stress.
- **How it showed:** 40 small calls then held 30 MiB each, which looked like a leak.
- **Cause:** Buffers were sized by the method's last two messages, with no cap.
- **Fix:** The guess is at most 256 KiB.
- **Cost:** Larger messages grow their buffers as they go.
- **Test:** `TestLargeMessagesDoNotMakeLaterCallsHoldAsMuch`.
