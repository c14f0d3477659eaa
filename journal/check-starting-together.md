# A check of modules that start together

A model that did not write the change read it, and tried it on real processes: three managers, one shard, and three machines with 400 MiB for modules. The program had four modules whose sizes,
and whose peaks while they opened, came from its settings. It served 30 requests a second.

| Tried | Result |
| --- | --- |
| Each module holds 150 MiB more while it opens, and then frees it. | **The node killed the starting processes in each of three rollouts,** one of them for a rotated secret. After two, `status` showed a crash of the healthy version. All three finished. |
| A rollback from a build that had shrunk a module from 200 to 20 MiB | **It trusted the bad build's sizes,** so it opened every module twice. Its cut came after 5.4 s, where a trusted start takes 2 to 2.5 s. |
| Two modules on the same machines swap sizes, of 200 and 20 MiB. | **Neither was measured,** since their sum matched. By reading, later versions inherit the wrong sizes. |
| A manager and a node are killed during the start. | The deploy finished. |
| Modules grow so that they no longer fit one machine together. | They were measured, and placed apart. |
| One module outgrows every machine. | The deploy was dropped, and named the module and both sizes. |
| A rollback while a module's database is down | It served without that module, which opened later. |

No request failed, except at the killed node's gateway. These are the results before any fix. Builds of v0.8.0, PostgreSQL, a restore, and the shorter wait for a large fleet's stragglers were not tried.
