# An old version erased a field inside a type that marshals itself

- **Found by:** a model reviewing the known issues, on real processes.
- **How it showed:** The new version stored a zip code inside an address with its own `MarshalBinary`. An old request updated another field, and the zip code was gone.
- **Cause:** Each write marshalled the whole value afresh, and nothing compared that with the stored bytes. Sweeps did the same.
- **Fix:** An unchanged value keeps its stored bytes, and a change that would drop some is refused. [The design](../hidden-bytes.md) has the options and a wrong guess.
- **Test:** `TestAnOldVersionKeepsAMarshalledValueWholeOrIsRefused`, `TestSweepsKeepWhatTheirMethodsDoNotRead` and `TestAWriteKeepsWhatItsVersionCannotSeeOrIsRefused` fail without it.
