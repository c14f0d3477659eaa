package store_test

import (
	"bytes"
	"context"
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
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// keysInUse is a ledger with answers in every shard, and with requests that are still running.
type keysInUse struct {
	t       *testing.T
	client  *manage.Client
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
	for _, key := range k.answers {
		if v := must.Have(k.book.Look(k.t.Context(), key, ledger.Fingerprint{}))(k.t); v.Standing != retries {
			k.t.Fatalf("a retry is told %+v, want the standing %d", v, retries)
		}
	}
	for _, attempt := range k.running {
		if err := k.book.Settle(attempt, 1, []byte("done")); (err == nil) != runningEnd {
			k.t.Fatalf("storing the answer of a running request gave %v", err)
		}
	}
}

func TestARecoveryEndsTheAnswersOfEveryShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	recovered := c.addShard(3, "")
	c.addShard(1, "")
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
	c.recoverFrom(survivor, recovered)
	c.resume(0)
	before.want(ledger.Unknown, false)
	var backup bytes.Buffer
	must.Pass(t, c.client(pki.Admin).Backup(t.Context(), &backup))
	if bytes.Contains(backup.Bytes(), []byte("donedone")) {
		t.Error("a backup would bring the answers back")
	}
	c.useKeys("after").want(ledger.Answered, true)
}

func TestAMoveCarriesNoAnswerPastAGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	before := c.useKeys("before")
	must.Pass(t, c.beginGeneration(t.Context()))
	after := c.useKeys("after")
	c.addShard(1, "")
	before.want(ledger.Unknown, false)
	after.want(ledger.Answered, true)
}

// wantRefusals requires a server to refuse every operation on a record.
func (c *cluster) wantRefusals(s *server, key kv.Key) {
	c.t.Helper()
	pool := kv.NewPool(c.dialer(pki.Process, clientHost))
	defer pool.Close()
	conn := must.Have(pool.Get(c.t.Context(), s.config.Address))(c.t)
	request := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: key}}
	listing := kv.Listing{From: kv.Key{Space: key.Space}}
	for op, request := range map[uint16][]byte{kv.OpGet: request.Append(nil), kv.OpSwap: request.Append(nil), kv.OpList: listing.Append(nil)} {
		if _, err := conn.Call(c.t.Context(), op, request, nil); !errors.Is(err, outcome.ErrRefused) {
			c.t.Errorf("operation %d gave %v", op, err)
		}
	}
}

func TestARecoveredShardServesNothingUntilTheOthersAreInTheGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	recovered, other := c.addShard(3, ""), c.addShard(1, "")[0]
	before := c.useKeys("before")
	own := before.answers[slices.IndexFunc(before.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 0 })]
	survivor := c.serving(recovered)
	survivor.stop()
	c.recoverFrom(survivor, recovered)
	brief := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	if c.client(pki.Admin).Backup(brief(), new(bytes.Buffer)) == nil {
		t.Error("a backup was taken while the other shard had the answers to lost writes")
	}
	other.stop()
	if c.beginGeneration(brief()) == nil {
		t.Error("a generation began without the other shard")
	}
	c.wantRefusals(c.serving(recovered), own)
	other.start()
	c.resume(0)
	before.want(ledger.Unknown, false)
}

func TestOnlyAPostgresShardThatHasGoneBackStops(t *testing.T) {
	t.Parallel()
	const (
		// It makes a statement pass the trigger, as one does that runs with the triggers disabled.
		unseen  = lockShard
		putBack = "DELETE FROM placewell_rows; INSERT INTO placewell_rows TABLE dump"
		rewind  = "UPDATE placewell_rows r SET value = d.value FROM older d WHERE r.key = d.key"
		records = "key >= 'r' AND key < 's'"
	)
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
		stops       bool
	}{
		"a dump":                   {run(unseen + putBack), false, true},
		"a dump, unwatched":        {run(unseen + putBack), true, true},
		"an older head":            {run(unseen + rewind), false, true},
		"an older head, unwatched": {run(unseen + rewind), true, true},
		"only the records":         {run("UPDATE placewell_rows SET value = value WHERE " + records), true, true},
		"a row from a replica":     {run("SET session_replication_role = replica; INSERT INTO placewell_rows VALUES ('z', 'z')"), false, true},
		"a restart, unwatched":     {restart, true, false},
		"a restart":                {restart, false, false},
		"a rewrite of the table":   {run("VACUUM (FULL, FREEZE) placewell_rows"), true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, c := startPostgres(t), newCluster(t)
			only := c.addShard(1, database.URL(database.Address))[0]
			c.addShard(1, "")
			must.Eventually(t, "a commit has created the trigger", func() (exists bool) {
				must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Format: kv.RowFormat}))
				return database.Scan("SELECT EXISTS (SELECT FROM pg_trigger WHERE tgname = 'placewell_tripwire')", &exists) == nil && exists
			})
			must.Pass(t, database.Exec("CREATE TABLE older AS SELECT * FROM placewell_rows WHERE key = 'h'"))
			before := c.useKeys("before")
			must.Pass(t, database.Exec("CREATE TABLE dump AS TABLE placewell_rows"))
			if test.serverStops {
				only.stop()
			}
			must.Pass(t, test.event(database))
			if test.serverStops {
				only.start()
			}
			retries := ledger.Answered
			if test.stops {
				c.wantRefusals(c.serving([]*server{only}), before.answers[0])
				c.resume(0)
				retries = ledger.Unknown
			}
			before.want(retries, !test.stops)
			c.useKeys("after").want(ledger.Answered, true)
		})
	}
}

func TestAStoppedShardWritesNothing(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	servers := c.addShard(1, database.URL(database.Address))
	before := c.useKeys("before")
	must.Pass(t, database.Exec(lockShard+"UPDATE placewell_rows SET value = value; CREATE TABLE dump AS TABLE placewell_rows"))
	c.wantRefusals(servers[0], before.answers[0])
	must.Pass(t, database.Exec("SELECT 1 / (count(*) = 0)::int FROM (TABLE placewell_rows EXCEPT TABLE dump) changed"))
}

// Each of the shard's own rows may arrive first, and a client writes all the while.
func TestRowsMayBeLoadedOneAtATime(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"chlo", "lohc", "oclh"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			database, c := startPostgres(t), newCluster(t)
			only := c.addShard(1, database.URL(database.Address))[0]
			must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Format: kv.RowFormat}))
			swap(t, c.store(), kv.Write{Key: kv.Key{Space: "s", Name: "kept"}, Value: []byte("kept")}, true)
			want := contents(t, c.store(), "s")
			must.Pass(t, database.Exec(lockShard+"CREATE TABLE dump AS TABLE placewell_rows; DELETE FROM placewell_rows"))
			pool := kv.NewPool(c.dialer(pki.Process, clientHost))
			defer pool.Close()
			conn := must.Have(pool.Get(t.Context(), only.config.Address))(t)
			write := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: kv.Key{Space: "s"}, Always: true}}
			for _, key := range order {
				if _, err := conn.Call(t.Context(), kv.OpSwap, write.Append(nil), nil); !errors.Is(err, outcome.ErrRefused) {
					t.Fatalf("before the row %c, a write gave %v", key, err)
				}
				must.Pass(t, database.Exec(fmt.Sprintf("%s INSERT INTO placewell_rows SELECT * FROM dump WHERE key = '%c'", lockShard, key)))
			}
			c.wantRefusals(only, write.Key)
			must.Pass(t, database.Exec("INSERT INTO placewell_rows SELECT * FROM dump WHERE key NOT IN ('c', 'h', 'l', 'o')"))
			c.resume(0)
			wantContents(t, c.store(), "s", want)
		})
	}
}
