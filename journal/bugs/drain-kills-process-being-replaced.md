# A drain killed a process that was being replaced

- **Found by:** a model testing calls.
- **How it showed:** The process exited at once, its request ended as unknown, and `Close` did not run.
- **Cause:** The replacement and the dropped slot each sent SIGTERM, and a second signal ends a process.
- **Fix:** The supervisor signals a process once, whatever the reasons.
- **Cost:** None.
- **Test:** `TestAProcessThatIsReplacedAndDroppedGetsOneSignal`.
