# A process could not post answers after a day

- **Found by:** a model that read the code of [overlapped claims](../overlapped-claims.md).
- **How it would show:** After 24 hours, a shard rejects each answer of a process that sends it nothing else. Gateways then store the answers themselves, later and with one more write.
- **Cause:** A ticket takes its date from the path to the shard, and only reads and ordinary writes renewed that path.
- **Fix:** A posted write renews it too.
- **Test:** `TestAClientThatOnlyPostsRenewsItsDate`.
