# restored-managers-hold-requests

**Found by** a model testing recovery. Between `restore managers` and the next cut, requests got no answer at all.

**Cause.** A lease without a right reads as a cut that is due, and the hold had no bound.

**Fix.** A request is refused after it has been held for 30 s. The health check still passes, since failing it in every hold could remove all gateways at a cut.

**Cost.** A breaking rollout whose drain takes over 30 s refuses requests that it used to hold.

**Test.** `TestARequestIsNotHeldForACutThatNeverComes`.
