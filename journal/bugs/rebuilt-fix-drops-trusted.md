# A rebuilt program drops what a build that was rolled back added to a trusted value

- **Found by:** a tester, which is a model.
- **How it shows:** A release adds something to a type with `TrustMethods`, by its fields or only by its methods, and is rolled back. The earlier code is built again and deployed. Any write of such a record then drops the addition, even an `Update` of another field.
- **Cause:** Another binary counts as the newest build, which stores each trusted value anew. Nothing tells a fix from a program that has dropped the addition on purpose.
- **Not fixed.** To keep such binaries behind [refused their writes for good](trusted-put-is-refused-for-good-after-rollback.md). A record would have to say which build wrote the value, or the operator when to give the additions up. A type with `Understands` in place of the option is safe.
- **Test:** `TestAFixThatFollowsARollbackKeepsWhatTheLaterBuildAdded`, an expected failure.
