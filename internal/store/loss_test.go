package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/transport/pki"
)

// keysInUse is a ledger with answers in every shard, and with requests that are still running.
type keysInUse struct {
	t       *testing.T
	client  *kv.Client
	book    *ledger.Ledger
	answers []kv.Key
	running []*ledger.Attempt
}

func (c *cluster) useKeys(prefix string) *keysInUse {
	client := c.client(pki.Node)
	k := &keysInUse{t: c.t, client: client, book: ledger.New(client, ledger.Retention{})}
	c.t.Cleanup(k.book.Close)
	for i := range 24 {
		key := ledger.Key(prefix, fmt.Sprint(i))
		attempt, _, err := k.book.Claim(c.t.Context(), key, ledger.Fingerprint{}, time.Hour)
		must.Pass(c.t, err)
		if i%3 == 0 {
			k.running = append(k.running, attempt)
			continue
		}
		k.answers = append(k.answers, key)
		must.Pass(c.t, k.book.Settle(attempt, 1, []byte(strings.Repeat("done", i)))) // the longer ones have tails
	}
	return k
}

// want checks what retries are told, and whether the running requests can still store answers.
func (k *keysInUse) want(retries ledger.Standing, runningEnd bool) {
	k.t.Helper()
	k.client.AwaitLosses(k.t.Context())
	for _, key := range k.answers {
		if v := k.look(key); v.Standing != retries {
			k.t.Fatalf("a retry is told %+v, want the standing %d", v, retries)
		}
	}
	for _, attempt := range k.running {
		if err := k.book.Settle(attempt, 1, []byte("done")); (err == nil) != runningEnd {
			k.t.Fatalf("storing the answer of a running request gave %v", err)
		}
	}
}

// look fails on any error but one. A replay gives a PostgreSQL shard a second to vouch for its
// rows, which a busy machine can miss, so it is tried again if it has waited that out.
func (k *keysInUse) look(key kv.Key) (v ledger.Verdict) {
	k.t.Helper()
	must.Eventually(k.t, "every PostgreSQL shard vouches in time", func() bool {
		var err error
		began := time.Now()
		v, err = k.book.Look(k.t.Context(), key, ledger.Fingerprint{})
		if time.Since(began) >= time.Second && errors.Is(err, outcome.ErrRefused) && strings.Contains(err.Error(), "may have lost writes") {
			return false
		}
		must.Pass(k.t, err)
		return true
	})
	return v
}

func TestARecoveryEndsTheAnswersOfEveryShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	recovered, other := c.addShard(3, ""), c.addShard(1, "")[0]
	before := c.useKeys("before")
	c.serving(recovered).stop()
	before.want(ledger.Answered, true) // an election loses nothing

	for _, s := range recovered {
		s.stop()
		s.start()
	}
	before = c.useKeys("again")
	survivor := c.serving(recovered)
	survivor.stop()
	other.stop() // it is told when it returns
	c.confirmLosses()
	c.recoverFrom(survivor, recovered)
	other.start()
	before.want(ledger.Unknown, false)
	var backup bytes.Buffer
	must.Pass(t, c.client(pki.Admin).Backup(t.Context(), &backup))
	if bytes.Contains(backup.Bytes(), []byte("donedone")) {
		t.Error("a backup would bring the answers back")
	}
	c.useKeys("after").want(ledger.Answered, true)
}

func TestARecoveredShardServesNothingUntilTheOthersKnow(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	recovered, other := c.addShard(3, ""), c.addShard(1, "")[0]
	before := c.useKeys("before")
	own := before.answers[slices.IndexFunc(before.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 0 })]
	survivor := c.serving(recovered)
	survivor.stop()
	other.stop()
	c.confirmLosses()
	c.recoverFrom(survivor, recovered)
	pool := kv.NewPool(c.dialer(pki.Process, clientHost))
	defer pool.Close()
	conn := must.Have(pool.Get(t.Context(), c.serving(recovered).config.Address))(t)
	request := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: own}}
	listing := kv.Listing{From: kv.Key{Space: own.Space}}
	for _, call := range []struct {
		op      uint16
		request []byte
	}{{kv.OpGet, request.Append(nil)}, {kv.OpSwap, request.Append(nil)}, {kv.OpList, listing.Append(nil)}} {
		if _, err := conn.Call(t.Context(), call.op, call.request, nil); !errors.Is(err, outcome.ErrRefused) {
			t.Errorf("operation %d gave %v", call.op, err)
		}
	}
	other.start()
	must.Have(before.client.Get(t.Context(), own))(t)
	before.want(ledger.Unknown, false)
}

func TestALoneShardKeepsTheAnswersThatOutliveItsRecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	before, survivor := c.useKeys("before"), c.serving(servers)
	survivor.stop()
	c.confirmLosses()
	c.recoverFrom(survivor, servers)
	before.want(ledger.Answered, false)
}

func TestOnlyAPostgresShardThatMayHaveGoneBackEndsAnswers(t *testing.T) {
	t.Parallel()
	const putBack = "DELETE FROM placewell_rows; INSERT INTO placewell_rows TABLE dump"
	// Without the lock, a batch that is under way would write the newer head again, and nothing would go back.
	const rewind = `SELECT pg_advisory_xact_lock('placewell_rows'::regclass::oid::bigint);
		UPDATE placewell_rows r SET value = d.value FROM older d WHERE r.key = d.key`
	restart := func(database *localpg.Server) error {
		database.Crash()
		return database.Start()
	}
	run := func(statement string) func(*localpg.Server) error {
		return func(database *localpg.Server) error { return database.Exec(statement) }
	}
	for name, test := range map[string]struct {
		event       func(*localpg.Server) error
		serverStops bool
		want        ledger.Standing
	}{
		"a dump":                   {run(putBack), false, ledger.Unknown},
		"a dump, unwatched":        {run(putBack), true, ledger.Unknown},
		"an older head":            {run(rewind), false, ledger.Unknown},
		"an older head, unwatched": {run(rewind), true, ledger.Unknown},
		"a restart, unwatched":     {restart, true, ledger.Unknown},
		"a restart":                {restart, false, ledger.Answered},
		"a rewrite of the table":   {run("VACUUM (FULL, FREEZE) placewell_rows"), true, ledger.Answered},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, c := startPostgres(t), newCluster(t)
			server := c.addShard(1, database.URL(database.Address))[0]
			c.addShard(1, "")
			must.Pass(t, database.Exec("CREATE TABLE older AS SELECT * FROM placewell_rows WHERE key = 'h'"))
			before := c.useKeys("before")
			must.Pass(t, database.Exec("CREATE TABLE dump AS TABLE placewell_rows"))
			if test.serverStops {
				server.stop()
			}
			must.Pass(t, test.event(database))
			if test.serverStops {
				server.start()
			}
			before.want(test.want, test.want == ledger.Answered)
			c.useKeys("after").want(ledger.Answered, true)
		})
	}
}

func TestNoAnswerIsReplayedWhileAPostgresShardIsSilent(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	c.addShard(2, database.URL(database.Address))
	c.addShard(1, "")
	k := c.useKeys("before")
	elsewhere := k.answers[slices.IndexFunc(k.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 1 })]
	c.awaitCommits(0)
	database.Crash()
	newcomer := ledger.New(c.client(pki.Node), ledger.Retention{}) // It has never reached that shard.
	defer newcomer.Close()
	for _, book := range []*ledger.Ledger{k.book, newcomer} {
		v, err := book.Look(t.Context(), elsewhere, ledger.Fingerprint{})
		if !errors.Is(err, outcome.ErrRefused) || !strings.Contains(err.Error(), "may have lost writes") {
			t.Errorf("a retry is told %+v, %v", v, err)
		}
	}
	must.Pass(t, database.Start())
	k.want(ledger.Answered, true)
}
