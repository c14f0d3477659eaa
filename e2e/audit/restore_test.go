package audit

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
)

// burst keeps eight keyed appends in flight, so that some straddle any instant.
func (r *rig) burst(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for sender := range 8 {
		senders.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				request := r.Request(wire.Order{Op: wire.Append, Key: fmt.Sprint("burst", sender, "-", n/20)})
				request.Keyed = true
				r.Send(request, first, r.Gateway())
			}
		})
	}
}

func TestRestoreManagersOlderThanAShard(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1)
	r.do("backup", "managers", r.file("managers.zip"))
	r.addShard("second")
	r.deploy("b")
	r.outage("restore the managers", func() {
		must.Pass(t, r.restoreManagers())
		r.awaitRollouts()
	})
	r.addShard("third")
	r.deploy("b")
	r.finish()
}

// The managers' backup knows two shards, the store's has three, and one takes their place.
func TestRestoreEverythingIntoOneShard(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 2)
	r.do("backup", "managers", r.file("managers.zip"))
	r.addShard("third")
	loss := r.backUpStore()
	r.deploy("b")
	r.outage("lose everything", func() {
		r.destroy(r.Machines...)
		r.lose(loss, r.stores()...)
		kill(r.stores()...)
		r.Shards = nil
		must.Pass(t, r.restoreManagers("--forget-shards"))
		r.addShard("new")
		r.do("restore", "store", r.file("store.backup"))
		r.boot(r.Machines...)
		r.awaitRollouts()
	})
	r.finish()
}

var shortWindow = []string{"--rollback-window", "1s"}

// dropPhone deploys the narrow schema twice, and waits for the sweep that makes its conversion needless.
func (r *rig) dropPhone() {
	r.deploy("drop")
	r.await("the rollback window has closed", func() bool {
		tables, err := r.Cluster.Run(r.t.Context(), "tables")
		return err == nil && strings.Contains(string(tables), "due to be swept")
	})
	must.Pass(r.t, r.release("drop", r.deployment("drop", "--again")...))
	r.await("the sweep has ended", func() bool {
		_, err := r.Cluster.Run(r.t.Context(), r.deployment("bare", "--dry-run")...)
		return err == nil
	})
}

func TestRestoreStoreOlderThanASweep(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1, shortWindow...)
	loss := r.backUpStore()
	r.dropPhone()
	r.do("backup", "managers", r.file("managers.zip"))
	r.outage("restore both, with newer managers", func() {
		kill(r.Machines...)
		r.lose(loss, r.stores()...)
		must.Pass(t, r.restoreManagers("--forget-shards"))
		r.do("shard", "add", strings.Join(addresses(r.Shards[0]), ","))
		r.do("restore", "store", r.file("store.backup"))
		r.boot(r.Machines...)
		// The build without the conversion must be refused by name, or else read every record.
		r.await("the build without the conversion is accepted", func() bool {
			err := r.release("bare", r.deployment("bare")...)
			if err != nil && !strings.Contains(err.Error(), "contacts") {
				t.Fatalf("the refusal does not name the table: %v", err)
			}
			return err == nil
		})
	})
	r.finish()
}

func TestRestoreManagersOlderThanASweep(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1, shortWindow...)
	r.do("backup", "managers", r.file("managers.zip"))
	r.dropPhone()
	r.outage("restore the managers", func() {
		if err := r.restoreManagers(); err == nil || !strings.Contains(err.Error(), "contacts") {
			t.Errorf("the restored build cannot read the table, and the restore said: %v", err)
		}
		r.deploy("drop")
	})
	r.finish()
}

// Requests of the narrow schema are in flight whenever the wide one starts to write Phone.
func TestFieldThatIsRemovedAndAddedAgain(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 1, shortWindow...)
	r.dropPhone()
	for _, m := range r.Managers {
		m.AddFlags("--rollback-window", "1h")
		r.fault(Fault{Name: "restart " + m.Name, Harmless: true}, func(f *Fault) { r.strike("restart", m, 0, f) })
		r.settle()
	}
	r.Phones.Store(true)
	for range 2 {
		r.deploy("readd")
		time.Sleep(2 * time.Second)
		must.Pass(t, r.release("drop", "rollback"))
		time.Sleep(2 * time.Second)
	}
	r.deploy("readd")
	r.finish()
}

// The requests outlast every fixed timer of a minute or a minute and a half.
func TestLongRequestsOutliveADrainARestartAndADeploy(t *testing.T) {
	fullOnly(t)
	t.Parallel()
	for name, disturb := range map[string]func(*rig){
		"drain":   func(r *rig) { r.do("drain", r.Machines[0].Name) },
		"restart": func(r *rig) { r.restartMachine(r.Machines[0]) },
		"deploy":  func(r *rig) { r.deploy("b") },
		"memory":  func(r *rig) { r.sicken(wire.Swell, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, "patient", 1)
			var long sync.WaitGroup
			defer long.Wait()
			for i := range 36 {
				request := r.Request(wire.Order{Op: wire.Append, Key: fmt.Sprint("long", i), Hops: i / 3 % 3, Sleep: 125 * time.Second})
				request.Keyed = i%2 == 0
				long.Go(func() { r.Send(request, first, r.Machines[i%3].Gateway) })
			}
			time.Sleep(2 * time.Second)
			disturb(r)
			long.Wait()
			r.finish()
		})
	}
}
