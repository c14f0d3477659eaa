# A drain did not wait for a goroutine with a context of the program's own type

Found by a model that read how a detached step is recognised.

**What happened.** A context embedded the request's for its values, and took `Done` from another, such as the module's. A drain could end between two steps that used it.

**Cause.** Any context that embedded another and had a `Done` was taken to end with it.

**Fix.** That is assumed only of package context's own types. Any other must have its parent's `Done`. `TestADrainWaitsForAGoroutineThatIsBetweenTwoSteps` has the case.
