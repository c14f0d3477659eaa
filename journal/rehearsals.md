# Rehearsing zones and rollouts on real machines

**The questions.** The rig has no hypervisor's stalls, no cost of first touching memory, and at most 24 machines of one core. It cannot run the floor either.

1. On twenty one-core machines at peak, what are today's ratios to the floor and to v0.6.0, in turn on the same hosts?
2. Do two-core machines at peak survive a zone's loss in a rollout? The rig's machines can carry only 0.6 of peak through one.

The smallest clusters that answer are 20 machines of one core, and 36 of two cores in three zones.

3. Does anything that zones and continuous backup added grow with the fleet? The step between 36 machines and the full size is 156.
4. Does the idle class help where the limit is a hypervisor's quota? The rig has none.
5. Do batched wake-ups, or fewer Go processors on two cores, save CPU where each wake-up traps to a hypervisor?
