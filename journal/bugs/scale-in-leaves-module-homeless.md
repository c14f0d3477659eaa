# A scale-in left a module with no home

- **Found by:** a model trying public reports of other systems.
- **How it showed:** Seven modules each took 55% of a machine, and `placewell_machines_needed` was 6. Every quote failed on six machines.
- **Cause:** The number divided the modules' memory by the machines', with no packing.
- **Fix:** It is [a fleet on which a layout has been found](../following-the-day.md#the-number), which here is 12.
- **Test:** `TestTheMachinesNeededHoldEveryModuleWithAZoneToSpare`.
