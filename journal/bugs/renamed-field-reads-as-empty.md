# A renamed field read as empty in every record

- **Found by:** a model comparing what v0.6.0's `deploy` refused with what this one accepts.
- **How it showed:** Adding `json:"name"` to a stored struct's `Name` deployed with no remark, and every record then had no name.
- **Cause:** Adding and removing a field had both become free, and a rename is one of each.
- **Fix:** A deploy that removes a field of the serving build, and adds a new one of the same type, needs `--allow-breaking`.
- **Notes:** To refuse every deploy that both adds and removes would teach operators to pass that flag, which waives other checks too.
- **Test:** `TestAFieldThatMayHaveBeenRenamedNeedsConsent`.
