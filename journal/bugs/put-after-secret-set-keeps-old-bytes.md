# A write after `secret set` kept the old bytes of a type that encrypts itself

- **Found by:** a tester, which is a model. It rotated a key with `secret set`, put every record again, and took the old key out. None of the 20 records could be read.
- **Cause:** The restart for a secret counted as a rollback, and [a rollback kept the stored bytes](put-after-rollback-keeps-old-bytes.md) of an unchanged value.
- **Fix:** The same as for a rollback. The restart also no longer counts as one, which helps builds of v0.9.0 too.
- **Test:** `TestAWriteOfATypeThatTheProgramVouchesForStoresTheBytesThatItWasGiven`.
