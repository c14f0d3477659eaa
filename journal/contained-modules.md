# One declaration for "no outside effects"

**Problem.** Two features need to run a module's code for work that may never take effect. A new version is tried on copies of real requests,
whose writes are thrown away. And a handler can go on beside a write that is not yet durable, and may be lost. Both are wrong for a module
that sends mail, charges a card, or counts in memory what it has sold. The runtime cannot see any of those, so it must be told.

| Option | Verdict |
| --- | --- |
| One option for each feature, such as `Mirrorable` and `Posted` | They would ask the same two questions, and a program could answer them differently |
| An option on a route | A route does not know what the modules that it calls do, and a module's author would not see that a route had vouched for them |
| An option on a method | It is exact, but 45 modules have hundreds of methods, and memory belongs to the module. A method with an effect can become a task |
| Asking `Mirrored(ctx)` before each effect | It lets a module declare something false and patch it by hand. It also does nothing for a write that is lost |
| Watching for sockets and files | It guesses, and memory cannot be watched |
| **One option on the module, `Contained`** | Chosen |

**What it covers.** It speaks of methods and routes. Tasks and jobs run only for committed work or for none, so they are where a
contained module puts its outside effects. Its `Background` [can only read](kept-contexts.md). Logs, traces and metrics are not effects. A module without the option stops any such work at its door.

**Formats.** `control.Program.Contained` lists the modules. A member of v0.8.0 drops the field, which leaves the modules undeclared, and that is safe.
