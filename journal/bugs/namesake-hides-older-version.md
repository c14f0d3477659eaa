# A namesake hid a machine that still ran an older version

- **Found by:** a model testing leases and placement.
- **How it showed:** A machine was cut off, and a new one took its name. After the next deploy `OlderVersionsGone` was true, while the old build wrote to the program's database 101 times.
- **Cause:** Machines were listed by name, so the new one's listing replaced that of a machine which had never said that it was empty.
- **Fix:** The former machine keeps a listing until an operator removes it or it has the name again. A node answers for its predecessor only if two of the address, the kernel's boot and the directory agree. The directory now has an identity, in the file `directory-id`.
- **Cost:** An orchestrator that replaces a vanished machine under its name must run `remove`, as the manual already said. That does not revoke the former machine while its namesake is up. A node of v0.7.0 is known by its address alone.
- **Test:** `TestANamesakeIsNoProofThatAnOlderVersionIsGone`.
