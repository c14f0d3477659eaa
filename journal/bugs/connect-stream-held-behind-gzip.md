# A Connect stream behind compressing middleware was held back

- **Found by:** a model trying to break the fixes.
- **How it showed:** The stream delivered nothing until its handler returned, and a success could turn into an error.
- **Cause:** This was a regression from [holding a stream's last message](connect-stream-error-hides-unknown.md). The first byte of gzip has the flag of a last
  message.
- **Fix:** Neither the process nor the gateway follows the messages of a body that has a `Content-Encoding`.
- **Cost:** An error inside such a body is not seen, so its handler must call `Fail` if something is in doubt.
- **Test:** `TestAnEncodedStreamIsNotTakenForALastMessage` failed before the fix.
