package manager_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/auditlog"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// joinAsStore makes the call of enrol.Member.Join, which cannot use a network in memory.
func (c *cluster) joinAsStore(token string) error {
	type request struct {
		Role      pki.Role
		Name      string
		PublicKey []byte
		Token     string
	}
	dialer, target := c.dialer(pki.Store), rpc.Target{Role: pki.Manager, Service: "enrol", AnyCluster: true}
	dialer.Credential = c.authority.Anonymous()
	_, err := dialer.Credential.Obtain(func(public []byte) ([]byte, error) {
		return rpc.Op[request, []byte](1).CallOnce(c.Context(), dialer, c.addresses[0], target, request{pki.Store, "joiner", public, token})
	})
	return err
}

func TestRestoredManagersRefuseARevokedStoreTokenWhileTheStoreIsSilent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		store := c.addRestartableStore()
		restore, token := c.backUp(), c.authority.Token(pki.Store, time.Now().Add(time.Hour))
		must(c.Revoke(t.Context(), pki.TokenSubject(token)))(t)
		c.mentions(c.joinAsStore(token), "has been revoked")
		store.stop()
		restore(false)
		time.Sleep(5 * time.Second)
		c.mentions(c.joinAsStore(token), "placewell credential store")
		c.ok(c.joinAsStore(c.authority.Token(pki.Store, time.Now().Add(time.Hour))))
	})
}

func TestAReadWithoutManagersIsAuditedWhenTheyReturn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		c.ok(c.auditOfAReadWithoutManagers(false))
	})
}

func TestAReadWithoutManagersIsAuditedThoughItsServerRestarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		c.ok(c.auditOfAReadWithoutManagers(true))
	})
}

// auditOfAReadWithoutManagers gives an error if the audit log never gets an admin's read of the store.
func (c *cluster) auditOfAReadWithoutManagers(restartStore bool) error {
	address, dir, spool := c.freeAddress(), c.TempDir(), c.TempDir()
	startStore := func() (stop func()) {
		life, end := context.WithCancel(c.Context())
		config := c.storeConfig(dir, address)
		witness := must(auditlog.NewWitness(life, config.Logger, spool, auditlog.ToLeader(config.Dialer, func() []string { return c.addresses })))(c.T)
		register := config.Register
		config.Register = func(server *rpc.Server) {
			register(server)
			server.Witness = witness.See
		}
		stopServer := c.runStore(config)
		return func() {
			end()
			stopServer()
		}
	}
	stopStore := startStore()
	c.ok(c.AddShard(c.Context(), []string{address}))
	reader := c.storeClient()
	time.Sleep(5 * time.Second) // A new shard serves only once the managers have reminded it.
	manager := c.stopLeader()
	must(reader.Get(c.Context(), kv.Key{Space: "any", Name: "key"}))(c.T)
	if restartStore {
		stopStore()
		startStore()
	}
	c.startManager(manager)
	time.Sleep(30 * time.Second)
	if entries := must(c.Audit(c.Context(), time.Time{}))(c.T); !strings.Contains(fmt.Sprint(entries), "read records") {
		return errors.New("the audit log lacks the read")
	}
	return nil
}

func TestTheLeaderPrintsNoArgumentOfACommand(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const password = "Zq7305918264"
		output := must(os.Create(filepath.Join(t.TempDir(), "output")))(t)
		t.Cleanup(func() { output.Close() })
		c := newCluster(t, 1, shortLease)
		c.printed = output
		c.startManager(c.addresses[0])
		c.ok(c.Bootstrap(t.Context()))
		must(c.BeginCommand(t.Context(), "deploy "+password))(t)
		if _, err := c.Drain(t.Context(), password, true); err == nil {
			t.Fatal("a machine that does not exist was drained")
		}
		if entries := fmt.Sprint(must(c.Audit(t.Context(), time.Time{}))(t)); !strings.Contains(entries, `drain "`+password+`"`) {
			t.Errorf("an admin reads %s", entries)
		}
		c.stops[c.addresses[0]]()
		for _, dir := range []string{c.dirs[c.addresses[0]], filepath.Dir(output.Name())} {
			if filesWith(dir, "deploy ") == nil {
				t.Errorf("no file in %s has the command", dir)
			}
			c.equal(filesWith(dir, password), []string(nil))
		}
	})
}

func TestTheLeaderPrintsNoWordsOfAProgram(t *testing.T) {
	simulate(t, func(t *testing.T) {
		dir := t.TempDir()
		output := must(os.Create(filepath.Join(dir, "output")))(t)
		t.Cleanup(func() { output.Close() })
		c := newCluster(t, 1, shortLease)
		c.printed = output
		c.startManager(c.addresses[0])
		c.ok(c.Bootstrap(t.Context()))
		c.join(1)
		if reason := c.deploy("bad", build(5, failsToStart)).Reason; !strings.Contains(reason, "no database") || filesWith(dir, "dropped") == nil {
			t.Fatalf("the build was not dropped for its module, but with %q", reason)
		}
		c.equal(filesWith(dir, "no database"), []string(nil))
	})
}
