# A drain waits for a detached goroutine, or refuses its first step

**Problem.** A handler answers, and leaves a goroutine to charge a card and then record the charge. A drain counted only the calls and writes under way, so it could end between
the two, with no fault and no word. The manual admitted it.

| Option | Why not, or why |
| --- | --- |
| A function such as `Go(ctx, work)`, which the drain counts | Programs that use `context.WithoutCancel`, as the manual said, would still be cut off |
| That, and refuse every step that is made without it | Each such program would lose all of that work on the day of its upgrade, and not just some of it in rollouts |
| Wait for some seconds after the last detached step | It guesses how long a goroutine may think |
| Wait until the collector has freed the request's context | It needs full collections of large heaps beside the new version, and any cache that keeps a context holds up the rollout |
| Mark the goroutine with a profiler's label | Its children inherit the label, and those include the idle connections of `net/http` |
| **Note the goroutine's number at each detached step, and look for it in a dump of all stacks** | Chosen |

Only the last was built. A step is detached if its context does not end with the request, and it is not on a goroutine that the runtime started. Package context cannot be asked
the first, so the runtime follows the embedded parents until it meets a frame, or a context that does not end with its parent. A context that it cannot follow counts as detached, which at worst makes a drain wait.

My first version listed only the goroutine that made the step. But detached work that fans out with an `errgroup` makes no step itself, so the goroutine that started each is listed too, unless it is the runtime's.

A goroutine that has made no step yet cannot be seen. So once a look has found the process quiet, the first steps of requests that ended before that look are refused. A request that ends later has
stirred the process, so [another round](bugs/deploy-drops-second-detached-call.md) follows.

**Cost.** A detached step reads its own stack, in 11 µs. Any other step with a wrapped context takes 0.2 µs to be told apart, and nothing on its handler's goroutine. Dumps stop the world, so they are taken only while a process drains, for [a tenth of its time](bugs/census-stops-a-busy-process.md) at most. An endless goroutine with a request's context now makes each
rollout wait 30 s, and the log then shows its stack. Counting the 30 s from its first step would spare that, but would cut off every piece of work of over 30 s that a drain meets.

**What it does not cover.** Work that is still going after 30 s, a build that is judged bad, and a crash. A process that lists over 262,144 goroutines forgets those that have made no step for a minute. A goroutine that hands its second step to a new goroutine and exits can still have that step refused.

**Tests.** On real processes, with two writes 7 s apart and a deploy, the last release lost the second write for 68 of 216 answered orders, and this loses none. `TestADrainWaitsForAGoroutineThatIsBetweenTwoSteps` and `TestAGoroutineThatBeginsAfterTheDrainIsRefusedItsFirstStep` fail without the rule.
