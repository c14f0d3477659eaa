# first-deploy-refuses-under-load (open)

**Found by** a model that ran the [fault trials](../fault-trials.md). Reproduced in the planner's simulator only: at 90% of Larkspur's peak on 60 machines,
a first deploy sheds 59% of the requests at first, and none a minute later.

**Cause.** The first layout is made before any request has shown which modules call each other, so most calls are remote and the fleet carries about half
of what it can later. The refusals are a true overload, and are retryable.

**No fix was tried,** since the call graph cannot be known before there is traffic. `deploy --traffic` supplies it from another cluster, and the same load is then
carried at once (`TestSavedTrafficCarriesALargerFleetsPeakAtOnce`).

**A worse fault beside it is fixed.** On the rig, under clients that retry, a first deploy had not been cut after 75 s. It waited for the CPU that refusing those clients took, although
only its cut could end their retries. A first deploy is now urgent, as the one after a recovery already was (`TestAFirstDeployDoesNotWaitForRoom`). The same run was then cut in 19 s, and all requests were prompt 25 s later.

**Test.** `TestAFirstDeployWithoutSavedTrafficCarriesThePeak` is expected to fail.
