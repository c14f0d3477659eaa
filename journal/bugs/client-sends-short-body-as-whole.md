# client-sends-short-body-as-whole

**Found by** a model testing clients and connectors. An upload declared 100 rows, and its source ended after 40. The Go client sent those as a whole request, and they replaced the stored 100.

**Cause.** It overwrote `ContentLength` with the length that it had read. It also sent what `GetBody` gave, even if middleware had replaced `Body`.

**Fix.** A body that is not of its declared length is refused before anything is sent. The first attempt always sends `Body`, as net/http does.

**Cost.** None.

**Test.** `TestABodyOfAnotherLengthThanDeclaredIsNotSent`, `TestABodyThatMiddlewareHasReplacedIsTheOneSent`.
