# A request was called failed while its write still ran

- **Found by:** a model testing as a programmer.
- **How it showed:** A handler gave up on a slow write and failed. The client was told `failed`, and the charge then landed.
- **Cause:** Only calls counted as in doubt.
- **Fix:** Table writes and `Settle` count too, in a remote method as well. A remote call now counts until its unknown outcome is noted, and a scope
  ends before its work is counted.
- **Cost:** More errors become `unknown`. Each write makes four more atomic additions.
- **Test:** `TestAnErrorWithAWriteStillRunningIsUnknown`.
