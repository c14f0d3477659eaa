# A resumable module's background work lost its last write

- **Found by:** a model testing the unreleased code.
- **How it showed:** A worker that saved its item after its `ctx` ended was refused, at every deploy.
- **Cause:** A process stopped its resumable modules' writes as soon as it became a standby.
- **Fix:** The process no longer stops them. The drain waits for tasks to return, a standby is asleep only once they have, and the store's floor is
  the only fence.
- **Cost:** A resumable module's stray goroutine can write until the floor rises, which is before `deploy` returns.
- **Test:** `TestAProcessIsQuietOnlyOnceItsLastWorkHasWritten`.
