# A module that crashes the process that it shares

**Problem.** A panic on a goroutine that a module started, a fatal error and `os.Exit` all end every module in the process. The pause before a restart then grows to 5 s, and one bad request a second keeps all the replicas down.

`e2e/frail` on three machines of one host, with one such request a second. These are answers a second, in the last 15 s of 40, one run each:

| | a route of other modules, of 300 | another route of the culprit, of 30 |
| --- | --- | --- |
| a65e469 | 29 to 45 | 7 to 12 |
| the culprit gets its own process | 300 | 5 to 12 |
| and a process that had served waits at most 400 ms | 300 | 29.6 |

## Finding the module

| option | verdict |
| --- | --- |
| Goroutine labels in the traceback | Set for each call, they would cost every local call. Set only for `open` and background work, they miss a handler's goroutines. Not built. |
| A record of the running calls, in shared memory | It costs every call, and a goroutine may panic after its call has returned. Not built. |
| The names of functions in the crash report (kept) | It is free. A program lists the functions that it gave each module, with their types and packages. The innermost frame or the goroutine's creator names the module. |
| Running the suspects alone (kept, for the rest) | It needs no report, so it finds `os.Exit`, and code that several modules share. |

A search by halves would take fewer rounds, but the planner knows only a main process and processes of one module. So six suspects run alone at a time. That makes their calls remote, and so
it needs a crash for every second replica within two minutes, on more than one machine. A named module needs one for every twentieth. Neither needs fewer than three.

With a bad request every half second, `frail` was isolated after 1.6 s by its stack and 2.7 s by the search. In Larkspur on 8 nodes, whose injected panic is in shared code, the search took 5.4 s from the first
crash, and 1 of 4,493 bookings was not done.

## Switching

The cost model and the routes have one set of isolated modules, so routing changes for the whole fleet at once. Simply changing that set would leave the module unserved while it starts again. Worse,
when a cleared suspect returns, every main process would lack a part of its shape, and so be sent nothing. So machines with room first start a second copy. The others leave the module out of their shape until
the old copy has gone and the new one runs. On a fleet with no room at all, the module is unserved for the time of its start.

A conviction is in the planner's logged state, so it outlives the leader. The next version does not inherit it. A search is not logged, and begins again under a new leader.
