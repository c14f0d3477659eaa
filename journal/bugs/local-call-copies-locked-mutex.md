# A local call marshalled a copy of a locked value

- **Found by:** a model testing values.
- **How it showed:** A result pointed to a type whose `MarshalBinary` takes its own mutex. Local calls hung, or ended the process with a concurrent map error.
- **Cause:** A local call makes a shallow copy first, and ran the method on that. The copy's mutex guards nothing, and stays held if the original was.
- **Fix:** A value that may reach such a type is encoded and decoded, as in a remote call, which runs the method on the original.
- **Cost:** Local calls with such values cost an encoding, and have its limit of 64 MiB. Other calls test one more flag.
- **Test:** `TestATypeWithALockIsMarshalledInPlace` failed before the fix.
