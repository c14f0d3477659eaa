# Do the gains hold on real hosts?

**The question that needs separate machines.** [At full size](where-the-time-goes.md) a booking's tail came from hosts that the hypervisor stops, and a rollout's from the last few machines. The rig has neither.
Do the deferred commit, the proxy that follows the plan and the new start gain there what they gain on the rig? Twenty-four machines are the fewest that hold Larkspur in three zones. Only 600 can say whether the rollout's tail has gone.
