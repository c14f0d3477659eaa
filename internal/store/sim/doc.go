// Package sim holds only tests: a seeded simulation of the operator's recoveries,
// restores and shard moves.
//
// The managers, the store servers, the operator's client, the tables and the
// ledger are the real ones, on real files. The network and the clock are
// simulated. Several machines write all the time, and keep their connections,
// shard maps and cached records through each procedure. After each, an audit
// compares the store with a model of what may have been lost.
//
// A seed fixes the workload, the procedures and their timing. It does not fix Go's
// scheduler or the servers' own random numbers, so a failure may need a few runs. On one
// thread, more messages share a packet, so measure the tests of starved shards on several.
//
//	go test ./internal/store/sim -seeds 500
//	go test ./internal/store/sim -seed 7 -v    # with the servers' logs
//
// Transactions run on the same servers through crashes, partitions and moves. They also run with no servers,
// where a seed fixes the order of every message. Mutants show that this notices a broken rule:
//
//	go test ./internal/store/sim -run AnyOrder -schedules 100000
//	go test ./internal/store/sim -run Mutants -mutants
//
// Tasks are sent and run by the real runners, whose processes are killed and drained through the same faults:
//
//	go test ./internal/store/sim -run TasksThroughFaults -seeds 800
//
// It also checks pipelined updates with porcupine, and measures them:
//
//	go test ./internal/store/sim -run Latencies -latencies -v
package sim
