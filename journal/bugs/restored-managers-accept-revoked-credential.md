# Restored managers accepted a revoked credential until someone told them

- **Found by:** a model that listed what the manual admits.
- **How it showed:** A credential was revoked after the managers' backup. While the store was silent, the restored managers took its commands, or its join token.
- **Cause:** They served first, and exchanged their list with the store servers once a second.
- **Fix:** The restore logs its operator's certificate. Until a shard that has records has told them, the leader refuses every other operator's connection,
  gives nodes no orders, and lets no node join. If all shards are empty or forgotten, they wait 3 s for the nodes. The command says what it may revive before it acts.
- **Cost:** While every shard is silent, nothing serves after a restore, and only one credential works. A restore of everything takes 3 s longer.
- **Test:** `TestRestoredManagersTrustNobodyUntilTheStoreHasToldThem`.
- **Wrong guess:** The first version took a shard's answer and one round of exchanges for enough. It went on even if that round had reached no server.
- **What cannot be told apart:** The store is silent, and a server with a store token asks to join. In one history every disk is lost, and the store cannot be restored
  until that server has joined. In the other the store is only cut off, and the token was revoked. So store tokens are taken after 3 s.
  Empty managers likewise take any admin's certificate, since they know nothing until one of those has restored them.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.

**Expected failure.** `TestRestoredManagersRefuseARevokedStoreTokenWhileTheStoreIsSilent` shows that a revoked store token gets a certificate. It did so in 20 of 20 runs with the race detector, beside a CPU load.
