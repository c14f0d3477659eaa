# An old gateway that joined after a change of CallerHeader ran a key again

- **Found by:** a model trying to break the fixes.
- **How it showed:** A node of v0.5.0 joined after the deploy, as from an old image, and ran a retry from before it.
- **Cause:** The managers looked for such gateways only when the deploy was made.
- **Fix:** They log that the header has changed before they accept the change, and from then on refuse nodes of v0.5.0 by name.
- **Cost:** After such a change, a node cannot go back to v0.5.0.
- **Test:** `TestAnEarlierGatewayCannotJoinOnceCallerHeaderHasChanged` failed before the fix. The older test let such a node join after a change. It now joins
  before one, so that test no longer tries a rollback, which goes through the same check.
