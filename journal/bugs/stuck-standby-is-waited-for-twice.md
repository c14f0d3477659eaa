# A deploy waited twice for a version whose background work was stuck

- **Found by:** a model running the whole audit, in "fails beside an old process". It failed at 4051fee too.
- **How it showed:** The next deploy stayed queued for about 230 s, and the audit's patience is 150 s.
- **Cause:** The version had 100 s to close as it became a standby, and the same again when it retired.
- **Fix:** A version that has used up that time does not get it again.
- **Cost:** The resumable modules of such a version close without a lease. The store already refused their writes.
- **Test:** `TestAStandbyThatNeverClosesIsWaitedForOnce` failed before the fix.
