# early-answer-blocks-other-users

**Found by** a model following a lead. A handler acknowledged with a length, flushed and worked on, and the next user's request hung.

**Cause.** That of [head-of-stream-blocks-other-users](head-of-stream-blocks-other-users.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `TestAnHTTP1ProxyIsSentNothingThatItCouldMistakeForTheEnd`.
