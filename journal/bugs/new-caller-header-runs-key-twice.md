# new-caller-header-runs-key-twice

**Found by** a model following a lead. A retry across a deploy that added `CallerHeader`, or its rollback, was charged again.

**Cause.** The caller is part of a key's name.

**Fix.** **In part.** Such a deploy is refused without `--allow-breaking`. With that flag, and across its rollback, a retry still runs again. Looking under the former name first
would race with the old version's claims at the cut. What is left to try is to claim both names for as long as keys are kept, for which gateways must be told the former header.

**Cost.** One flag, for a rare deploy.

**Test.** `TestAChangeOfCallerHeaderNeedsConsent`. `TestAKeyRunsOnceAcrossAChangeOfCallerHeader` is expected to fail.
