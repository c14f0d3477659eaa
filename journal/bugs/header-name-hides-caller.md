# A header whose name ends in Request-Id did not tell callers apart

- **Found by:** a model that read the manual, which admitted it.
- **How it showed:** Two callers with the same key, body, address and other headers shared a replay if they differed only in a header such as `X-Guest-Request-Id`.
- **Cause:** The gateway guessed from the name's ending that the header was about one attempt.
- **Fix:** The guess is deleted. The headers of known products, and plain names such as `X-Request-Id`, are listed one by one. The list was written from memory of those products.
- **The same mistake elsewhere:** Every pair of `Baggage` that began with `sentry-` was left out, and so was `sentry-user_id`. They are now listed too. A cookie that begins with `_ga_` must go on as a measurement ID does.
- **Cost:** A retry whose in-house tracing header changes gets `mismatch` until the program declares `AttemptHeader`. So does any retry with such a header, if a gateway of v0.7.0 stored its key. Declaring it before the upgrade avoids both.
- **Test:** `TestAnUnlistedHeaderTellsCallersApartWhateverItsName`. It was seen to fail without the fix, and passed 20 times under load.
