# One lost packet made a zone lossy

- **Found by:** a model trying the status's headlines. After a shard's servers were restarted with empty disks, a zone was called `zone_lossy`, and its gateways failed their health checks for 20 s.
- **Cause:** A node with little traffic reported one lost datagram among 55. That was over the threshold of 0.4%, and a zone of one machine has no other to outvote it. We did not find why that datagram counted as lost. Connections were opening and closing all the time.
- **Fix:** Fewer than three recent losses cannot make a zone lossy. They still keep one so, since a zone that has lost its work sends few packets.
- **Test:** `TestAFewLostPacketsKeepAZoneLossyButMakeNoneSo`. On real processes, two runs had six and one false verdicts, and one run after the fix had none.
