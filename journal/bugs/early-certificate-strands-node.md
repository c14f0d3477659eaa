# A certificate signed at a wrong date stranded its node

- **Found by:** a model, in an earlier round.
- **How it showed:** The managers' date was 10 days ahead when the node joined, so its certificate was not yet valid afterwards.
- **Fix:** Its case passes on the rebuilt code, in which such a certificate is valid at the right date, and one that is not is replaced.
- **Test:** `TestACertificateSignedAtAWrongDateIsValidAtTheRightOne` and `TestACertificateThatIsNotYetValidIsReplaced`.
