// Package audit checks Placewell's promises from outside. It has its own application,
// client and checker, uses only the public API and the placewell command, and shares
// nothing with internal/trial. Each test runs a cluster of real processes with default
// settings, under load with uneven keys, and then judges the record:
//
//	rule              what is promised                                              where
//	one version       all steps of a request run on one version, of one binary      README
//	no going back     no request gets an older version than an earlier answer had,  README,
//	                  or another build than a finished deploy or rollback named     rollouts
//	at most once      no step of an attempt runs twice, nor any keyed request       README
//	control survives  a machine that is cut off stops serving when its lease ends   README
//	tables            records are linearizable, and keep every confirmed write,     data,
//	                  through changes of schema and moves between shards            store
//	replays           a key gives one answer, only to the same credentials and site idempotency
//	request IDs       a response and each step have the ID of their own attempt     observability
//	settling          a key has its own answer or the first settled one, as Settle  idempotency
//	                  reports, and never fails once its token is taken
//	outcomes          refused ran nothing, failed has stopped, and done ran it all  http
//	chores            background work and writes begin after their version's cut,   programming
//	                  and a job runs in one place
//	standby           a standby writes nothing, and runs no job or background work  rollouts
//	availability      nothing fails without a fault, with a minority lost, or more  guarantees
//	                  than 10 s after a fault has healed
//
// A recovery or a restore may lose what was written after the survivor or the backup was
// last up to date, and nothing else. After either, a key replays only an answer whose
// write is there. An operator's command works, or says why not and what to do.
// A bad release is rolled back, with the deploys behind it, and a good one never is. A
// rollback adopts the standby's processes, whose job then runs again. A leader that is cut
// off only from machines fails no request. A sick process is replaced, and if it only holds
// too much memory, no request fails. Retries vary their request IDs and Retry-Attempt.
//
// No request may fail when datagrams are lost, repeated or damaged, or when the MTU falls.
//
// Transactions and counters have an application and a checker of their own, in package bank. Those of
// tasks are in package later.
//
// Another application, the site, has a cache, a consumer, uploads and redirects, and can be
// broken by a setting. Its tests judge each answer as it comes:
//
//	file             what is promised                                                    where
//	keys_test.go     no header makes a retry run, or gives it another's answer, and      idempotency,
//	                 no request touches another's upload                                 http
//	standby_test.go  a standby does and remembers nothing, and a rollback works in an    rollouts
//	                 incident, keeps the serving settings and can be undone
//	verdict_test.go  deploy rolls a broken build back, and leaves a good one in place    rollouts
//	access_test.go   nothing prints a secret or an escape, ambiguous settings are        programming,
//	                 refused, and what is removed or revoked stays out                   operations
//
//	go -C e2e test ./audit -count 1 -short                # about a minute on 4 cores
//	go -C e2e test ./audit -count 1 -v -timeout 25m       # needs about 32 quiet cores
//	go -C e2e test ./audit -count 1 -keep DIR             # keeps each history and all logs
//	go -C e2e test ./audit -count 1 -product CHECKOUT     # audits another checkout
//
// The tests need Linux with user namespaces and nf_tables. The full audit also needs iproute2 and
// PostgreSQL, and skips the tests of the latter unless root runs it. It does not cover clocks or dates
// that are wrong, unsynced writes that a loss of power takes, earlier releases, or datagrams that
// first arrive out of order.
package audit
