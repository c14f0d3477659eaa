package store_test

import (
	"context"
	"os"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/state/statetest"
)

type contact struct{ Name, Phone string }

var contacts = statetest.NewTable[contact]("contacts")

// process returns the context of a process with a table client, and so a cache, of its own.
func (c *cluster) process() context.Context {
	session := table.NewSession(table.Config{Store: c.store(), Tables: []table.Any{contacts}})
	c.t.Cleanup(session.Close)
	return context.WithValue(c.t.Context(), table.SessionKey{}, session)
}

// cacheLostWrite returns a process that has cached a record, which the test then loses.
func (c *cluster) cacheLostWrite() context.Context {
	stale := c.process()
	must.Pass(c.t, contacts.Put(stale, "ada", contact{"lost", "lost"}))
	return stale
}

// wantNoStaleWin has a new process make the same kind of write as the lost one, so that a
// shard that counted on by ones would give it the same revision. The stale process must keep it.
func (c *cluster) wantNoStaleWin(stale context.Context) {
	c.t.Helper()
	fresh, want := c.process(), contact{"Ada", "555"}
	must.Pass(c.t, contacts.Put(fresh, "ada", contact{Phone: want.Phone}))
	must.Have(contacts.Update(stale, "ada", func(c *contact, _ bool) error { c.Name = want.Name; return nil }))(c.t)
	if got, _, err := contacts.Get(fresh, "ada"); err != nil || got != want {
		c.t.Errorf("the record is %+v, want %+v (error %v)", got, want, err)
	}
}

// recoverFrom makes the shard go on with the disk of one server, which must be stopped.
func (c *cluster) recoverFrom(survivor *server, servers []*server) {
	var lost []string
	for _, s := range servers {
		if s != survivor {
			s.stop()
			must.Pass(c.t, os.RemoveAll(s.config.Dir))
			lost = append(lost, s.config.Address)
		}
	}
	for _, s := range servers {
		s.start()
	}
	operator := replica.Operator{Dialer: c.dialer(pki.Admin, clientHost), Role: pki.Store, Members: survivor.config.Replicas}
	must.Pass(c.t, operator.Recover(c.t.Context(), lost))
	must.Pass(c.t, operator.AwaitHealthy(c.t.Context(), operator.Members...))
}

func TestACachedRecordNeverWinsAfterARecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	for _, survivor := range servers[:2] {
		survivor.stop()
		stale := c.cacheLostWrite()
		c.recoverFrom(survivor, servers)
		c.resume(0)
		c.wantNoStaleWin(stale)
	}
}

// Both recoveries start from one state, and so does the term of each.
func TestACachedRecordNeverWinsAfterTwoRecoveriesFromOneDisk(t *testing.T) {
	t.Parallel()
	c, saved := newCluster(t), t.TempDir()
	servers := c.addShard(3, "")
	survivor := servers[0]
	survivor.stop()
	must.Pass(t, os.CopyFS(saved, os.DirFS(survivor.config.Dir)))
	c.recoverFrom(survivor, servers)
	c.resume(0)
	stale := c.cacheLostWrite()

	survivor.stop()
	must.Pass(t, os.RemoveAll(survivor.config.Dir))
	must.Pass(t, os.CopyFS(survivor.config.Dir, os.DirFS(saved)))
	c.recoverFrom(survivor, servers)
	c.resume(0)
	c.wantNoStaleWin(stale)
}

func TestACachedRecordNeverWinsAfterPostgresWentBack(t *testing.T) {
	t.Parallel()
	t.Run("to a standby that lagged", func(t *testing.T) {
		t.Parallel()
		primary, c := startPostgres(t), newCluster(t)
		standby := startStandby(t, primary)
		must.Pass(t, primary.Exec("ALTER SYSTEM RESET synchronous_standby_names"))
		must.Pass(t, primary.Exec("SELECT pg_reload_conf()"))
		c.addShard(1, primary.URL(primary.Address, standby.Address))
		must.Pass(t, standby.Await("SELECT count(*) >= 2 FROM placewell_rows"))
		standby.Crash()
		stale := c.cacheLostWrite()
		primary.Crash()
		must.Pass(t, standby.Start())
		must.Pass(t, standby.Exec("SELECT pg_promote()"))
		c.resume(0)
		c.wantNoStaleWin(stale)
	})
	for _, empty := range []string{"TRUNCATE", "DELETE FROM"} {
		t.Run("to a dump, after "+empty, func(t *testing.T) {
			t.Parallel()
			primary, c := startPostgres(t), newCluster(t)
			c.addShard(1, primary.URL(primary.Address))
			must.Pass(t, primary.Exec("CREATE TABLE dump AS TABLE placewell_rows"))
			stale := c.cacheLostWrite()
			must.Pass(t, primary.Exec(empty+" placewell_rows; INSERT INTO placewell_rows TABLE dump"))
			c.resume(0)
			c.wantNoStaleWin(stale)
		})
	}
}
