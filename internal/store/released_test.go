package store_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/released"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/state/statetest"
)

type price struct {
	Cents int
	Tags  []string
}

var prices = statetest.NewTable[price]("prices")

const releasedRecords, releasedFloor = 40, 7

func session(t *testing.T, s kv.Store) context.Context {
	session := table.NewSession(table.Config{Store: s, Tables: []table.Any{prices}})
	t.Cleanup(session.Close)
	return context.WithValue(t.Context(), table.SessionKey{}, session)
}

func releasedAnswer(i int) string { return fmt.Sprintf("%100d", i) }

func TestWhatAReleaseStoredOpensWhole(t *testing.T) {
	t.Parallel()
	released.Test(t, writeShard, checkShard)
}

// writeShard leaves half of the records in Pebble's files, and half only in the log.
func writeShard(t *testing.T) (dir, address string) {
	c := newCluster(t)
	only, s := c.addShard(1, "")[0], c.store()
	ctx, keys := session(t, s), ledger.New(s, ledger.Retention{})
	defer keys.Close()
	for i := range releasedRecords {
		must.Pass(t, prices.Put(ctx, fmt.Sprint(i), price{i, []string{"tea"}}))
		attempt, _, err := keys.Claim(ctx, ledger.Key("", fmt.Sprint(i)), ledger.NewFingerprint(nil, "POST"), time.Second)
		must.Pass(t, err)
		must.Pass(t, keys.Settle(attempt, 3, []byte(releasedAnswer(i))))
		if i == releasedRecords/2 {
			for range 5 { // each start begins a log file, and a long log is flushed
				only.stop()
				only.start()
			}
			must.Eventually(t, "the log is trimmed", func() bool { return len(must.Get(filepath.Glob(only.config.Dir+"/log/*"))) < 5 })
		}
	}
	must.Pass(t, prices.Delete(ctx, "0"))
	must.Pass(t, c.manager.RaiseFloor(ctx, releasedFloor))
	only.stop()
	return only.config.Dir, only.config.Address
}

func checkShard(t *testing.T, dir, address string) {
	c := newCluster(t)
	dialer := c.dialer(pki.Store, hostOf(address))
	only := &server{
		stopReminders: func() {},
		t:             t,
		config:        store.Config{Dir: dir, Address: address, Replicas: []string{address}, Dialer: dialer, Credential: dialer.Credential},
	}
	only.start()
	defer only.stop()
	c.shards = must.Get(c.shards.Add([]string{address})).Settled()
	c.detours = map[string]string{address: only.config.Listener.Addr().String()}
	s := c.store()
	ctx := session(t, s)
	for i := range releasedRecords {
		p, found, err := prices.Get(ctx, fmt.Sprint(i))
		if must.Pass(t, err); found != (i > 0) || found && fmt.Sprint(p) != fmt.Sprint(price{i, []string{"tea"}}) {
			t.Errorf("price %d is %v, found: %v", i, p, found)
		}
		v := must.Get(ledger.Inspect(ctx, s, ledger.Key("", fmt.Sprint(i))))[0]
		if v.Standing != ledger.Answered || v.Version != 3 || string(v.Answer) != releasedAnswer(i) {
			t.Errorf("the ledger says of key %d: %+v", i, v)
		}
	}
	w := kv.Write{Key: kv.Key{Space: "new"}, Version: releasedFloor - 1}
	_, _, err := s.Swap(ctx, w)
	wantRefusal(t, err, kv.ErrFenced)
	if w.Version++; swap(t, s, w, true).Revision <= 3*releasedRecords {
		t.Error("a revision was given out again")
	}
}
