# `why` prints a setting that a task's error quotes

**Found by** a model testing credentials.

**How it showed.** An admin's `placewell why` showed a setting's value from a task's error, which `task list` and `logs` hide. It showed in 3 runs of 3. Once, a crash's last words showed the value to an admin too.

**Cause.** The agent records the error for `why` before it hides the values.

**Open.** It has no fix, and no expected-failure test, for lack of time.
