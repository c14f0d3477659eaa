# A request for a refused build waited 30 s, behind a green health check

- **Found by:** a tester, which is a model, in four cases that open the disks of v0.4.0 to v0.7.0.
- **Cause:** The supervisor refused to start the build, but the gateway was still given its routes. It passed its health check, and held each request for a module that it took to be opening.
- **Fix:** The node gives the gateway no version whose library it refuses. The gateway then fails its health check, and refuses as it does before a first deploy.
- **Test:** `TestUpgradeOpensEarlierDisks` requires that refusal of a request and of the health check.
