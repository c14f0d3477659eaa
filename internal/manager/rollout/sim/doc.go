// Package sim holds only tests: a seeded simulation of the real lease and rollout
// code under loss, delay, reordering, pauses, restarts, changes of leader,
// restores and clocks that are 10% off. A seed replays a run exactly.
//
//	go test ./internal/manager/rollout/sim -seeds 1000000   many runs
//	go test ./internal/manager/rollout/sim -seed 7 -v       one run, with its trace
//	go test ./internal/manager/rollout/sim -mutants         break the code, and see it caught
//
// The replicated log is modelled by its contract: one order of commits, none by a
// leader after its successor's election, and outcomes that a leader may never learn.
package sim
