# A type from another package of the same name kept its schema

- **Found by:** a model writing programs against the manual.
- **How it showed:** A field moved from one `decimal.Decimal` to another. The deploy and the rollback were accepted, and neither build could read the
  other's records.
- **Cause:** A type with its own marshalling methods is hashed by its short name, and the hash cannot change.
- **Fix:** Each form also carries the import paths of such types. A deploy that changes them for a stored form needs a number and a conversion, or
  consent.
- **Cost:** Moving such a type, or renaming its module, needs `--allow-breaking` once. A build with the library of v0.5.0 gives no paths, so the check
  begins with the first build after it.
- **Test:** `TestATypeFromAnotherPackageNeedsConsent` and `TestAFormNamesThePackagesOfItsOpaqueTypes`.
