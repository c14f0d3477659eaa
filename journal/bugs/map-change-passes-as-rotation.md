# A bad change to a map of numbers passed as a rotation

- **Found by:** a tester, which is a model. With the same binary, `limits = {paid = 9, trial = 1}` became `limits = {paid = 0}`. The deploy was accepted and judged bad, and went on serving.
- **Cause:** A map's key counts as a text, and a rotation could make any change to a setting that lost a text.
- **Fix:** Whatever is no text must stay the same in the entries and fields that remain. Otherwise the deploy is [refused](../secrets-apart.md#refusing-the-deploy) until the secrets are apart.
- **Left:** An entry that takes the place of a removed one may hold anything, since it may be the new key. If it is the fault, the release [waits for an operator](bad-release-waits-for-operator.md).
- **Test:** `TestAChangeOfTextsAloneIsToldFromAnyOther`.
