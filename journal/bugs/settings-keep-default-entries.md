# Settings kept default entries that the file had replaced

- **Found by:** a model testing from outside.
- **How it showed:** `discounts = {}` served the default discount, a table renamed a list's last default, and a long decimal lost digits.
- **Cause:** The file was decoded to maps and encoded again, which forgets how it was spelled.
- **Fix:** The spelling is read from the text. A map in braces replaces its default. A table for a list is refused, and so is a rounded number for a
  type that reads text.
- **Cost:** A file that relied on braces adding to a default must use a header.
- **Test:** `TestAModuleGetsWhatTheFileSaysOrTheFileIsRefused`.
