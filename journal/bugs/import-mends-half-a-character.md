# An import turned half of a surrogate pair into U+FFFD

- **Found by:** a tester, which is a model.
- **How it showed:** A file in UTF-16 with half of a pair was imported with no error.
- **Cause:** The library's decoders replace what is malformed, which hid it from the check for UTF-8. Settings were read by the same code.
- **Fix:** What is malformed stays so, and its parser names the line.
- **Test:** `TestWhatIsMalformedIsNotMended`.
