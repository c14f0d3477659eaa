# Managers with empty disks were said to be electing

- **Found by:** a model trying the status's headlines.
- **Cause:** An empty replica that has heard from its group shows as `catching up`, and the advice counted only those that show as `empty`.
- **Fix:** It counts them too, if a survivor says that most disks are lost. The last line then gives the `recover` command.
- **Test:** `TestManagersThatLostTheirDisksAreNotSaidToBeElecting`. It was also seen on real processes, before and after.
