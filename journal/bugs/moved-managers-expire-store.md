# The store's certificates expired after the managers moved

- **Found by:** a model testing the operator's tools.
- **How it showed:** All managers were replaced and the credential files corrected, as the manual says. On day 100 no record could be read.
- **Cause:** A store read its file only when it started.
- **Fix:** A member reads the managers from its file again whenever it needs them.
- **What is left:** An operator must still correct the stores' files, and `status` does not show a certificate that is overdue.
- **What failed:** The case went on failing at first. It passes ten days in 3 s, and certificates were looked at only once a minute.
- **Cost:** A member now looks at its certificate's date each second, and still asks for a new one at most once a minute.
- **Test:** `TestARenewalFindsTheManagersOfACorrectedFile`.
