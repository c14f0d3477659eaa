# A nil pointer as an error crashed the process

- **Found by:** a model testing calls.
- **How it showed:** A typed nil from a remote method or `Fail` ended the process with all its requests.
- **Cause:** The error was inspected outside the guard against panics.
- **Fix:** The guard tries an error's text and tree, and replaces one that panics with its copy. A field whose marshalling panics is lost.
- **Cost:** An error is printed once more.
- **Test:** `TestAnErrorThatPanicsFailsOnlyItsRequest`.
