# The rollout simulation could not see a drain that ends too early

- **Found by:** a model that ran all of the simulation's mutants. Six that break the drain survived 20,000 seeds.
- **Cause:** The simulated nodes said that a version was quiet only once it had drained. The leader's wait for quiet then did the drain's work.
- **Fix:** They always say that it is quiet, since no work of theirs outlasts a request. The product was right, and passes 40,000 seeds of this stricter simulation.
- **Test:** `TestMutantsAreCaught` with `-mutants`. All 55 are caught, and those six within 67 seeds.
