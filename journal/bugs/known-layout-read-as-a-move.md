# A layout that was only known read as a move

Found by a model, in a picture of the dashboard that said "Moving" and "placement is frozen" when nothing moved and nobody had frozen anything. Fixed.

The planner's summary gave a better layout that it had found, and not adopted, as a pending move. `await` and `restartable` wait while a move is pending. So by their code, a
script that patched a fleet would wait until the layout was adopted, and under `placewell freeze` until its timeout. That wait was not run on real processes.

The summary now has only moves that are under way. `explain` still tells of the better layout, and says whether a freeze or a rollout holds it back.

Test: `TestALayoutThatIsOnlyKnownIsNotAPendingMove`.
