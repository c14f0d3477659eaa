# A Connect stream's error hid an unknown outcome

- **Found by:** a model following an earlier lead.
- **How it showed:** A streaming handler returned `unavailable` with a call in doubt. A Connect client got that code, which means that nothing ran, with the
  outcome `done`.
- **Cause:** The process looked for an error only in the status and in `Grpc-Status`. Connect and gRPC-Web put it in a last message.
- **Fix:** The process holds that message until the handler returns. If something is in doubt, and the message is not a success that it can read, the outcome is
  unknown.
- **Cost:** Each response looks at its `Content-Type` once. With something in doubt, a last message that is compressed with anything but gzip counts as an
  error. gRPC-Web in base64 is not read.
- **Test:** `TestAnErrorInAStreamsLastMessageGivesWayToUnknown` failed before the fix.
