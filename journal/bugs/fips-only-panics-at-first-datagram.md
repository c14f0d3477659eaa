# Members crashed in FIPS 140-only mode

- **Found by:** a model that ran a cluster with `GODEBUG=fips140=only`.
- **How it showed:** Every store server panicked at its first datagram.
- **Cause:** That mode forbids the datagrams' use of GCM.
- **Fix:** Such a process opens no UDP port, and uses TCP.
- **Cost:** More CPU for each call, in that mode.
- **Test:** `TestThereIsNoPortInFIPSOnlyMode`.
