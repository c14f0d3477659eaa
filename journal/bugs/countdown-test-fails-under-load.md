# A test of the followers' countdown failed on a busy machine

- **Found by:** a model repeating the tests, at a load average of about 160 on 32 cores.
- **How it showed:** `TestFollowersCountDownToTheSameInstant` got "connect to …: context deadline exceeded" where it expected the leader's refusal.
- **Cause:** The test was wrong, since it asserted a speed. A follower gives the leader only `lease.Lead` to answer, and the first question includes a TLS handshake.
  Its refusal is right: the dial goes on, and a node asks again.
- **Fix:** The test asks until the leader's own refusal comes. Any countdown before the cut still fails it at once.
