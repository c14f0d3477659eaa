# client-that-leaves-commits-half

**Found by** a model testing transactions. A client without a key hung up between the two writes of an Atomic route, and the debit was committed alone, 8 times of 8.

**Cause.** A hang-up ends only the handler's context, and the decision looked at that of the gateway's call. A handler that returned with no answer counted as a 200.

**Fix.** `Scope.Close`, through which every route, body, task and remote method ends, breaks the transaction if its function's context has ended.
A handler that gives no answer commits only if none of its calls and operations has returned an error, which covers a timer of the handler's own.

**Cost.** A transaction is lost if its client leaves before the handler returns. A handler that goes on after an error must write a status.

**Test.** `TestAHandlerWhoseClientHasLeftCommitsNothing`, `TestAnAnswerThatIsNoClearYesCommitsNothing`.

Refusing every silent handler was dropped, since net/http has always taken silence for a 200, and the project's own programs rely on that.
