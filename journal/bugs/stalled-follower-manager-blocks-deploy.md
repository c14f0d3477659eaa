# stalled-follower-manager-blocks-deploy

**Found by** a model testing the managers. Nodes that fetched a binary from a manager with a stalled disk never tried another.

**Cause.** A download had no limit on silence.

**Fix.** A source that sends nothing for 10 s is given up.

**Cost.** Such a deploy takes 10 s longer.

**Test.** `TestASilentSourceIsPassedOver`.
