# A binary that could not start was reported as killed

The judge took every crash that was no exit for a kill, and so blamed memory for a noexec mount. A node now counts its failed starts apart.

Test: `TestAStartThatFailsIsToldFromAKill`.
