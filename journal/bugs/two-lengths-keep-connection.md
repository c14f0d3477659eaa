# A request with two lengths left its connection open

`net/http` serves a request that has both `Transfer-Encoding` and `Content-Length`, and reads on. A proxy that went by the other length would then
be out of step. No handler can see the second header, so one option was to close after every chunked request, which costs each streamed upload a
connection. The gateway instead watches the bytes that it passes to `net/http` for both names in one head.

Test: `TestARequestWithTwoLengthsIsTheLastOnItsConnection`.
