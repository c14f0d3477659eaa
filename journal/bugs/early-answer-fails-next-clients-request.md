# An answer to an unread upload failed the next request on its connection

- **Found by:** a tester, which is a model.
- **How it showed:** A handler turned a `PUT` away with a page of over 2 KiB. Other clients' bookings then got 502 from the proxy, with no fault.
- **Cause:** The gateway chose to close the connection after it had written the answer. By then net/http had sent a head that left it open.
- **Fix:** It chooses before the head of every whole answer or notice.
- **Test:** `TestTheHeadOfAWholeAnswerSaysWhetherItsConnectionEnds`, which fails without the fix.
