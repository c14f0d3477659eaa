# death-during-replace-strands-group

- Found by: the consensus simulation, at seed 905,050; see [replica trust](../replica-trust.md).
- How it shows: in a group of three, another member dies for good between the start of a `replace` and the end of the new
  member's catch-up. The group stops until an operator acts, even if the member that was being replaced is healthy. Nothing is lost.
- Cause: a move takes the seat from its holder first, and the new holder counts only once the others have admitted it. Meanwhile both others are needed.
- Also weighed: letting the leader take back a move that it cannot commit. The silent member may hold the move. If it returned while the leader came back
  with an old disk, those two and the new holder would pass for everybody, and lose what the leader had committed with the former holder. That trades a wait for a loss.
- Fix: see [a death during a move](../replica-moves.md).
- Tests: `TestAGroupOutlivesADeathDuringAMove`, `TestAGroupOutlivesASecondDeathDuringACopy` and `TestAHealthyMemberKeepsItsSeatWhileItsSuccessorCopies`.
