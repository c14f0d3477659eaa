# A write after a rollback kept the old bytes of a type that encrypts itself

- **Found by:** a tester, which is a model. A type encrypted itself under the first key of a secret, and its table had `TrustMethods`. After a rollback, or a restore of the store, the program put every record again
  under a new key. Each `Put` was confirmed. Once the old key was taken out, none of the 20 records could be read.
- **Cause:** A version that a later build may have followed kept the stored bytes of each value that read as unchanged, in case they hid something. It did so even for a type that the program had vouched for.
  A draining version did the same, and so did every version for a map's key with `Understands`.
- **Fix:** A type that is trusted, or whose `Understands` accepts the stored bytes, is stored as its methods give it, whichever version writes.
- **What that broke:** An old version's write of another field then [dropped what a later build had added](trusted-type-loses-field-in-rollout.md). So for a trusted type the fix now holds for a `Put`, and for an `Update` that changes nothing.
- **Test:** `TestAWriteOfATypeThatTheProgramVouchesForStoresTheBytesThatItWasGiven`. The fix is in the library, so a program has it once it is built again.
