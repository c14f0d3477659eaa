# A node with expired certificates could not join restored managers

- **Found by:** a model testing the fixes to restores and identity, as a lead.
- **How it showed:** It was refused as a member of their former cluster, and waited for ever.
- **Cause:** The [fix for rehearsals](rehearsal-takes-over-real-nodes.md) named the cluster in the request for a certificate, which comes before the
  node meets the managers.
- **Fix:** That request names no cluster.
- **Cost:** None. It was never released.
- **Test:** `TestManagersSignForAMemberOfTheirFormerCluster`.
