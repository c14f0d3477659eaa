# A new CallerHeader replayed another caller's answer

- **Found by:** a model trying to break the fixes.
- **How it showed:** A caller whose new header had the value of another caller's former header got that caller's answer. After a first fix, it
  got a false `mismatch`, even for a key that was first used after the change.
- **Cause:** The values of all kept builds' headers shared one space of names.
- **Fix:** A key [belongs to one header](new-caller-header-runs-key-twice.md), so values of two headers never meet under it.
- **Cost:** A key that was used before the change is `unknown` to everyone until its binding expires, even to a caller who has not used it.
- **Tests:** `TestAnotherHeadersValueIsNotTheSameCaller` and `TestAKeyThatWasUsedWithoutACallerIsNotAnothersMismatch`.
- **The case** also wants that first use to run. Only the former header could tell it from a retry. The serving build no longer vouches for that
  header, so a client may set it at will, and a retry with another value would run twice. Withholding is the safe answer.
