# An error inside a 200 hid an unknown write

GraphQL and compressed streams report errors in a body that the runtime does not read, so an unknown write was `done`. A stream's own `UNAVAILABLE`
reached the client too. See [hidden-errors.md](../hidden-errors.md) for the rule that replaced the manual's caveats, and its tests.
