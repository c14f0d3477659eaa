# Restored managers accepted a revoked credential until someone told them

- **Found by:** a model that listed what the manual admits.
- **How it showed:** A credential was revoked after the managers' backup. While the store was silent, the restored managers took its commands, or its join token.
- **Cause:** They served first, and exchanged their list with the store servers once a second.
- **Fix:** The restore logs its operator's certificate. Until a shard that has records has told them, the leader refuses every other operator's connection,
  gives nodes no orders, and lets no node join. If all shards are empty or forgotten, they wait 3 s for the nodes. The command says what it may revive before it acts.
- **Cost:** While every shard is silent, nothing serves after a restore, and only one credential works. A restore of everything takes 3 s longer.
- **Test:** `TestRestoredManagersTrustNobodyUntilTheStoreHasToldThem`.
- **Wrong guess:** The first version took a shard's answer and one round of exchanges for enough. It went on even if that round had reached no server.

That test failed without the fix, and passed 20 times under the race detector beside a CPU load.

## Store tokens

Store tokens were still taken after 3 s, since a store that has lost every disk cannot be restored until its servers have joined. We had held that this could not be
told from a store that is cut off. That was wrong, because an empty server can be reached at its address and one that is cut off cannot.

- **Fix:** A store server that has never joined answers each connection with the word `blank`. An old token is taken only once every server in the shard map has said that,
  or given its list. A token now says when it was made, and one from after the leader's election is always taken, so a server that is gone for good blocks nothing.
- **Cost:** A restore of everything needs all of the store's servers running, or a new token. An empty server of v0.7.0 does not say `blank`, so it needs the new token.
  The word is not signed, so whoever holds all of the store's addresses can say it. A host whose date is ahead makes tokens that look new for that much longer.
- **Test:** `TestRestoredManagersRefuseARevokedStoreTokenWhileTheStoreIsSilent`, which was an expected failure before.

## Empty managers

They took any admin's certificate, so a revoked admin could `bootstrap` or restore them, and every member then followed. After an honest `bootstrap`, they took revoked tokens until a member had connected.

- **Fix:** A member gives its list to any manager that has no cluster. That manager refuses those operators and tokens until it stops, but logs none of it, since the member
  may be a rehearsal's. The manager that founds a group also logs who told it to, and no member changes to a cluster whose founder it knows to be revoked. That holds however late the member returns.
- **Cost:** An operator who restores with a revoked credential by mistake must do it again.
- **Tests:** `TestEmptyManagersRefuseWhatAnyMemberKnowsToBeRevoked` and `TestNoMemberFollowsManagersThatARevokedAdminFounded`.
- **What was left:** No member has reached the empty managers. In one history the cluster is new and the admin valid. In the other the members are away and the admin
  was revoked. So that admin could still found a cluster of its own on them, and read the settings of a backup that it held.

## Founding takes the signing key

- **Fix:** `bootstrap` and `restore managers` send an HMAC of the admin's serial number under the signing key, in the group's first command. The founding manager checks it and
  leaves it out of the log. The signing key is the one credential that is never revoked, so the two histories no longer need telling apart.
- **Wrong guess:** We had held that this would put the key on operators' hosts and break every documented procedure. But `init` writes it beside admin.json, and the manual already said to keep a copy for
  restores. The command looks for it there, so the documented commands are as they were.
- **Other option:** The command could issue itself a manager's certificate, and the managers could let only that role found. That needs no new proof, but the audit log would lose the admin's name.
- **Deleted:** The founder's name in the log, and the members' refusal of a cluster whose founder is revoked. The members' lists for empty managers stay, since they also refuse revoked tokens just after an honest `bootstrap`.
- **Test:** `TestManagersThatNoMemberHasReachedRefuseARevokedAdmin`, which was an expected failure. It replaces `TestNoMemberFollowsManagersThatARevokedAdminFounded`, whose first step is now refused, and covers both of that test's commands.

## Followers

A model testing credentials found that only the leader refused other operators, so `backup managers --from FOLLOWER` gave a revoked admin the whole state.
A follower now reads the restorer from its own copy of the log. `TestRestoredManagersThatDoNotLeadTrustNobodyEither` was seen to fail without that.

The tests of the store tokens, the empty managers and the followers failed before their fixes, and passed 20 times under load.
