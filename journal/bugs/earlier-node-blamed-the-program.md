# A node of v0.6.0 blamed the program

Found by a model that tested transactions in a half-upgraded cluster. Fixed.

If a node of v0.6.0 joined while a build of v0.7.0 served, its processes stopped with "the program declares other modules" or "other tables". The node had
dropped the parts of the program's description that it did not know, so the process saw a difference, and the operator was sent to look for it in the program.

A process now compares its release with its node's before anything else, and asks for the node's upgrade. It does so whatever it declares, as a deploy does
while such a node is up. The managers and the `placewell` command already refused by name.

Tests: `TestUpgradeIsAskedOfANodeThatJoinsWithTheOlderRelease`, and `TestUpgradeComesBeforeABuildOfThisRelease` for the managers.
