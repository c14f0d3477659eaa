# stalled-follower-passes-await

**Found by** a model testing the store. `status` and `await` passed a follower whose disk had stalled, and work on the other follower stopped the shard.

**Cause.** A stall made a replica unfit to lead, but was not in its status, and `replace` counted any trusted member.

**Fix.** A write that takes 2 s is named in the status, which `await` waits on. `replace` counts only members that are fit, or unfit only for space. An idle replica finds a stall by its [probe](stalled-manager-disk-hangs-deploy.md).

**Cost.** `replace` waits for 2 s after any short stall or hand-over.

**Test.** `TestAStalledFollowerIsNamedAndNotReliedOn`.
