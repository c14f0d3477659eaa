# A viewer could read the key of a busy record

- **Found by:** a model that compared the manual's pages with each other.
- **How it showed:** The notice `key_contended` gave a record's key to every role. A viewer may not read records, and a key can be an address or a session's token.
- **Cause:** The managers take what follows a colon in a notice for the program's words, and this notice has the key in its middle.
- **Fix:** The managers mark the key as a quote, which also covers programs that were built with v0.7.0. A viewer still sees the table and the advice.
- **Cost:** None.
- **Test:** `TestAViewerIsNotToldAContendedKey`.
