# The Go client could send a retry after its key had expired

The client checked the time before a retry, and again when Go's transport resent it on a second connection. A retry that waited long for its first
connection, behind `MaxConnsPerHost` or a pause of the process, was sent however late it was, and could run again. It was found by reading, and
reproduced with a dial that takes seven hours. Every connection is now checked once an attempt may have run.

Test: `TestARetryWhoseConnectionComesAfterThePatienceIsNotSent`.
