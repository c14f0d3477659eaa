# A redirect expired before the request that followed it

- **Found by:** a model reading the ledger, as a lead. A test then showed it.
- **How it showed:** A client followed a redirect some time after it was given. Its retry ran again once the redirect was 6 hours old, though its own key was younger.
- **Cause:** A hop's record is found only through the records before it, and each expired on its own.
- **Fix:** Before a later hop is claimed, each earlier record is written again, to last as long as the new one can. The write is conditional, so it cannot revive an answer that a new generation has trimmed.
- **Not taken:** Keeping every redirect three times as long needs no write, but still needs a last moment at which one may be followed.
- **Cost:** A later hop makes one more read, and a read and a write for each redirect before it. A followed redirect is kept for 12 hours.
- **Test:** `TestALaterHopIsKeptForItsWholeTime`. It was seen to fail without the fix, and passed 20 times under load.
