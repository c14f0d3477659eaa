# The name of a secret became the key

- **Found by:** a tester, which is a model. A file had `key = "${secret:api-key}"` and lacked the line that sets secrets apart. The deploy passed, and that text opened the private route.
- **Cause:** A file without the line was given to the program as it was.
- **Fix:** The managers refuse a new file in which a name would become a value, also for a slip such as `${Secret:key}`, and so does a program that runs alone. Files that serve already are left alone, so that a rollback or an urgent deploy is not held up.
- **Test:** `TestTheNameOfASecretNeverBecomesAValue`.
