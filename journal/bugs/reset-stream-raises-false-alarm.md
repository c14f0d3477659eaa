# An error from a reset HTTP/2 stream made every `errors.As` panic

Found by a model that listed the `Is` and `As` methods of the standard library.

**What happened.** A method returned the error of an HTTP/2 request whose stream was reset. Any `errors.As` for an undeclared type then panicked, such as a retry library's question about its own type.

**Cause.** That error has an `As` method, and its type is hidden, so a program could hardly declare it. A test seldom meets it, so the panic would first come in production.

**Fix.** The method fills in only a struct, so it raises an alarm only for one. The test is `TestAResetStreamRaisesNoFalseAlarm`.
