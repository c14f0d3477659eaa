# A manager with no seat took a revoked token

Found by a model testing credentials and roles. A replaced manager missed a revocation, and let a machine join with that token.

A manager signed once it had ever been given a list. Now it fetches the list for each join, from a leader that proves its lead by a quorum round.
So nobody joins while no manager leads, and an upgraded follower signs no join under a leader of v0.7.0, which does so itself. Renewals are as before,
since they keep the generation that a revocation ends. The leader also sends the list to servers with no seat, and warns of those that miss it.

Test: `TestAManagerThatHasLostItsLeaderTakesNoToken`.
