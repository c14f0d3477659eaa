# The check of upgrades failed on a host that had never built an earlier release

- **Found by:** A whole run of `.ci/run` with an empty module cache. `TestUpgradeUnderLoad` failed with "network is unreachable".
- **Cause:** The scenarios run in a network namespace of their own, and build the earlier releases there. That worked only while the working tree
  needed every module that those did. Then it moved from `pflag` v1.0.9 to v1.0.10. Every host that had built v0.6.0 still had the older one, so the
  check passed there. In the same run, the other tests of upgrades passed three minutes later, when the cache had that version.
- **Fix:** `scripts/check-upgrade` downloads each release's modules before it starts the tests.
- **Test:** With an empty `GOMODCACHE` and `GOPROXY=off`, `go list -deps ./cmd/...` fails in each of the three releases before that download, and passes after it.
