package store_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
)

// longestOutage must fail no operation. It includes the 5 s for which a standby rests before it connects again.
const longestOutage = 8 * time.Second

// outage runs a step that leaves the database unable to commit until it returns. No operation may fail, unless
// PostgreSQL itself takes over longestOutage, as it can on a busy machine. One may then run out of time.
func (tr *traffic) outage(step func()) {
	marked := make(chan struct{})
	slow := time.AfterFunc(longestOutage, func() {
		tr.allDown.Store(true)
		close(marked)
	})
	began := time.Now()
	step()
	tr.t.Logf("PostgreSQL was out for %v", time.Since(began))
	if !slow.Stop() {
		<-marked
	}
	tr.advance(30)
	tr.allDown.Store(false)
}

func crashAndRestart(t *testing.T, primary *localpg.Server) {
	primary.Crash()
	must.Pass(t, primary.Start())
	must.Pass(t, primary.Await("SELECT count(*) = 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
}

func TestPostgresCrashAndPromotion(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	standby := startStandby(t, primary)
	c.failsOver = true
	c.addShard(2, primary.URL(primary.Address, standby.Address))
	want := fill(t, c.store(), "kept", 600)
	tr := startTraffic(t, c.store)
	tr.advance(30)

	tr.outage(func() { crashAndRestart(t, primary) })
	tr.outage(func() {
		primary.Crash()
		promote(t, standby)
	})
	tr.verify()
	wantContents(t, c.store(), "kept", want)
}

func TestPostgresCrashBehindPgBouncer(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	pooler, err := primary.NewPooler("server_login_retry = 1") // The default pauses for 15 s after a crash.
	if errors.Is(err, localpg.ErrNotInstalled) && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	must.Pass(t, err)
	t.Cleanup(func() { must.Pass(t, pooler.Close()) })
	startStandby(t, primary)
	c.failsOver = true
	c.addShard(2, pooler.URL(pooler.Address))
	tr := startTraffic(t, c.store)
	tr.advance(30)
	tr.outage(func() { crashAndRestart(t, primary) })
	tr.verify()
}

func TestPostgresWithoutAStandbyCannotBeAdded(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	c.failsOver = true
	_, addresses := c.startServers(1, primary.URL(primary.Address))
	if err := c.manager.Probe(t.Context(), addresses); err == nil || !strings.Contains(err.Error(), "--postgres-no-failover") {
		t.Errorf("probing gave %v", err)
	}
}

func TestPostgresLostCommitReply(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	marker := []byte("the reply to this is lost")
	var lost atomic.Int32
	address := proxy(t, clientHost, func() string { return primary.Address }, func(string) filter {
		var doomed atomic.Bool
		return func(piece []byte, isReply bool) bool {
			if !isReply && bytes.Contains(piece, marker) {
				doomed.Store(true)
			}
			if isReply && doomed.Load() && bytes.Contains(piece, []byte("COMMIT\x00")) {
				lost.Add(1)
				return false
			}
			return true
		}
	})
	c.addShard(1, primary.URL(address))

	// Applied twice, the write would lose against itself.
	s, key := c.store(), kv.Key{Space: "s", Name: "k"}
	written := swap(t, s, kv.Write{Key: key, Value: marker}, true)
	wantRecord(t, must.Have(s.Get(t.Context(), key))(t), written.Revision, string(marker))
	if lost.Load() != 1 {
		t.Errorf("%d commits of the value lost their replies, want 1", lost.Load())
	}
}

// A write whose wait for the standby was cancelled is visible on the primary
// alone. Nobody may be told of it, since a promotion then loses it.
func TestPostgresCancelledWaitIsNotSuccess(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	standby := startStandby(t, primary)
	c.failsOver = true
	c.addShard(1, primary.URL(primary.Address, standby.Address))
	s, key, value := c.store(), kv.Key{Space: "s", Name: "k"}, []byte("on the primary alone")
	must.Have(s.Get(t.Context(), key))(t) // The client finds the server while that can still read.
	// A standby that is known to be down gets writes refused, so this one only falls silent.
	var receiver int
	must.Pass(t, standby.Scan("SELECT pid FROM pg_stat_wal_receiver", &receiver))
	must.Pass(t, syscall.Kill(receiver, syscall.SIGSTOP))
	killReceiver := sync.OnceFunc(func() { must.Pass(t, syscall.Kill(receiver, syscall.SIGKILL)) })
	defer killReceiver()

	var written kv.Record
	var won bool
	var ended time.Time
	wrote, read := make(chan error, 1), make(chan kv.Record, 1)
	go func() {
		var err error
		written, won, err = s.Swap(t.Context(), kv.Write{Key: key, Value: value})
		ended = time.Now()
		wrote <- err
	}()
	const cancelWaits = "SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	must.Pass(t, primary.Await(
		"SELECT ("+cancelWaits+") IS NOT NULL AND EXISTS (SELECT FROM placewell_rows WHERE position('primary alone' IN value) > 0)"))
	ctx, stopReading := context.WithCancel(t.Context())
	go func() {
		r, _ := s.Get(ctx, key)
		read <- r
	}()
	for range 6 {
		must.Pass(t, primary.Await(cancelWaits))
	}
	stopReading()
	if r := <-read; r.Revision != 0 || len(wrote) > 0 {
		t.Fatalf("without a standby, a read gave %q and %d writes ended", r.Value, len(wrote))
	}

	primary.Crash()
	killReceiver()
	standby.Crash()
	must.Pass(t, standby.Start())
	promote(t, standby)
	other := c.store()
	must.Eventually(t, "the shard serves again", func() bool { return confirms(t, other, time.Second) })
	served, err := time.Now(), <-wrote
	// Only a failover that outlasted the client's patience excuses a write that it has given up.
	if errors.Is(err, outcome.ErrUnknown) && ended.Before(served.Add(2*time.Second)) {
		written, won, err = s.Swap(t.Context(), kv.Write{Key: key, Value: value, Always: true})
	}
	if err != nil || !won {
		t.Fatalf("won = %v, error = %v", won, err)
	}
	wantRecord(t, must.Have(s.Get(t.Context(), key))(t), written.Revision, string(value))
}

func TestPostgresWithSeveralServersAtOnce(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	servers := c.addShard(3, primary.URL(primary.Address))
	tr := startTraffic(t, func() kv.Store {
		// Each client prefers another server.
		addresses := c.shards.Shards[0]
		c.shards = &kv.Map{Epoch: c.shards.Epoch, Shards: [][]string{{addresses[1], addresses[2], addresses[0]}}}
		return c.store()
	})
	tr.advance(50)
	c.network.block(func(from, _ string) bool { return from == servers[0].host() })
	tr.advance(50)
	servers[1].stop()
	tr.advance(50)
	c.network.block(nil)
	tr.verify()
}

func TestPostgresServerThatStallsWithTheLock(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	marker, release := []byte("stall here"), make(chan struct{})
	defer close(release)
	var stalled atomic.Bool
	address := proxy(t, clientHost, func() string { return primary.Address }, func(string) filter {
		return func(piece []byte, isReply bool) bool {
			if !isReply && bytes.Contains(piece, marker) && !stalled.Swap(true) {
				<-release
			}
			return true
		}
	})
	c.addShard(2, primary.URL(address))
	swap(t, c.store(), kv.Write{Key: kv.Key{Space: "s", Name: "between messages"}, Value: marker}, true)
	if !stalled.Load() {
		t.Error("no connection stalled")
	}

	// A session that stops in the middle of a pipeline is not idle, and never times out.
	conn := must.Have(pgconn.Connect(t.Context(), primary.URL(primary.Address)))(t)
	defer conn.Close(t.Context())
	pipeline := conn.StartPipeline(t.Context())
	pipeline.SendQueryParams("SELECT pg_advisory_xact_lock('placewell_rows'::regclass::oid::bigint)", nil, nil, nil, nil)
	pipeline.SendFlushRequest()
	must.Pass(t, pipeline.Flush())
	must.Have(must.Have(pipeline.GetResults())(t).(*pgconn.ResultReader).Close())(t)
	swap(t, c.store(), kv.Write{Key: kv.Key{Space: "s", Name: "within a pipeline"}}, true)
}
