# `why` printed a setting that a task's error quoted

**Found by** a model testing credentials.

**How it showed.** An admin's `placewell why` showed a setting's value from a task's error, which `task list` and `logs` hide. It showed in 3 runs of 3. Once, a crash's last words showed the value to an admin too.

Any request's error did the same, in `why` and in the runtime's line "request failed".

**Cause.** Values were hidden at some of the places where errors arise, and the agent recorded a task's error before that.

**Fix.** [Settings are hidden where text leaves](../settings-hidden-at-sinks.md).

**Tests.** `TestNoFailureShowsASetting`, `TestACrashShowsNoSetting`, `TestATraceHidesASettingThatTheCallerStillSees` and `TestALogHidesSettingsInErrorsAndEditsNothingElse`.
