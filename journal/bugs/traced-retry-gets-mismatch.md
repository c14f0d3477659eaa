# A traced program's retry got `mismatch`

- **Found by:** a model that read the code of [overlapped claims](../overlapped-claims.md).
- **How it showed:** With a tracer, a retry that had kept the answer's cookie got 422 in place of its replay. So did the retry of a 304.
- **Cause:** Forwarding added `Placewell-Waited` to the client's headers, and some fingerprints are taken after that. An overlapped replay is forwarded before it is compared in its other forms.
- **Fix:** The gateway takes the header out as soon as the request is encoded.
- **Test:** `TestForwardingARequestLeavesItsFingerprintAlone`.
