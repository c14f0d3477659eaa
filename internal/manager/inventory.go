package manager

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/transport/pki"
)

// listingKeys is numbered by a hash of the machine's name.
const listingKeys = records.Family[listing]("machine")

// A listing is what the log remembers of a machine.
type listing struct {
	Name, Address, Gateway, Zone, Platform string
	Incarnation                            control.Incarnation
	Boot, Home                             string `cbor:",omitempty"`
	// Left says that nothing runs there: it was removed, or was Empty when it stopped or went down while drained.
	Left bool
	// Empty says that its last word was that it had no process.
	Empty bool `cbor:",omitempty"`
	// Former is the name that it had until another machine took that. Its Name is then made up.
	Former string `cbor:",omitempty"`
}

func listingNumber(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()
}

// The machineInventory logs every machine, so that a dead one stays listed under every leader
// until an operator removes it. No rollout or plan waits for a listing, but the stage Alone does.
type machineInventory struct {
	leaderState *leaderState
	// writing is held from reading listings until their successor has been logged.
	writing  sleep.Mutex
	listings atomic.Pointer[map[uint64]listing]
}

func newCensus(r *leaderState, listings map[uint64]listing) *machineInventory {
	c := &machineInventory{leaderState: r, writing: sleep.NewMutex()}
	c.listings.Store(&listings)
	return c
}

func (c *machineInventory) run() {
	for sleep.For(c.leaderState.ctx, time.Second) {
		if err := c.update(nil); err != nil && c.leaderState.ctx.Err() == nil {
			c.leaderState.Logger.Warn("cannot log the list of machines", "cause", err)
		}
	}
}

// update matches the log to the fleet, and revokes the named machines and marks them as having left.
func (c *machineInventory) update(removed []string) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	r, before := c.leaderState, *c.listings.Load()
	after, up := maps.Clone(before), map[uint64]bool{}
	snapshot := r.fleet.Snapshot()
	maps.Copy(after, formerListings(before, snapshot))
	for _, n := range snapshot.Nodes {
		m, number := n.Machine, listingNumber(n.Machine.Name)
		up[number] = n.Up
		// A machine that has not spoken to this leader has only its name.
		if old, listed := after[number]; m.Incarnation != 0 || !listed {
			left := n.Leaving && n.Empty() || !n.Up && old.Left && old.Incarnation == m.Incarnation
			after[number] = listing{
				Name: m.Name, Address: m.Address, Gateway: m.Gateway, Zone: m.Zone, Platform: m.Platform,
				Incarnation: m.Incarnation, Boot: m.Boot, Home: m.Home, Left: left, Empty: m.Incarnation != 0 && n.Empty(),
			}
		}
	}
	// A name whose present machine is up stands only for its former ones. Revoking it would end the present one too.
	removed = slices.DeleteFunc(slices.Clone(removed), func(name string) bool { return forgetFormer(after, name) && up[listingNumber(name)] })
	var subjects []pki.Subject
	for _, name := range removed {
		subjects = append(subjects, pki.Named(pki.Node, name))
		switch number := listingNumber(name); {
		case after[number].Name != name || name == "":
			return fmt.Errorf("no machine is named %q", name)
		case up[number]:
			return fmt.Errorf("%s is up; stop its node, and it leaves the list by itself", name)
		}
	}
	if len(subjects) > 0 {
		if err := r.revoker.log(subjects...); err != nil {
			return err
		}
	}
	gone := c.retire(after, up, removed)

	var writes []records.Write
	for number, l := range after {
		if l != before[number] {
			writes = append(writes, listingKeys.Key(number).Set(l).Repair())
		}
	}
	for number := range before {
		if _, stays := after[number]; !stays {
			writes = append(writes, listingKeys.Key(number).Delete())
		}
	}
	if len(writes) > 0 {
		if err := r.commit(writes...); err != nil {
			return err
		}
	}
	r.fleet.Forget(gone)
	c.listings.Store(&after)
	return nil
}

// retire marks the machines that have left, and deletes and names those that no leader will expect
// again. Until the roster has let one go, a new leader would list it, and needs to know that it left.
func (c *machineInventory) retire(listings map[uint64]listing, up map[uint64]bool, removed []string) (gone []string) {
	r, now := c.leaderState, clock.Now()
	controls := r.controls.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	for number, l := range listings {
		isUp, recent := up[number]
		if isUp {
			continue
		}
		isDrained := controls.Drains(l.Name, l.Zone)
		l.Left = l.Left || slices.Contains(removed, l.Name) || isDrained && l.Empty && !r.driver.Leases.Leased(now, l.Incarnation)
		listings[number] = l
		if l.Left && !r.driver.Leases.Enrolled(l.Incarnation) || !recent && len(listings) > fleet.MaxMachines {
			delete(listings, number)
			gone = append(gone, l.Name)
		}
	}
	return gone
}

// machines returns those to show, in order of name: the fleet's and the dead, without any that has left.
func (c *machineInventory) machines(snapshot fleet.Snapshot) (nodes []fleet.Node) {
	unseen := maps.Clone(*c.listings.Load())
	for _, n := range snapshot.Nodes {
		number := listingNumber(n.Machine.Name)
		l, listed := unseen[number]
		if listed && n.Machine.Incarnation == 0 {
			continue
		}
		delete(unseen, number)
		if left := l.Left || n.Leaving && n.Empty(); n.Up || !left {
			nodes = append(nodes, n)
		}
	}
	for _, l := range unseen {
		if !l.Left && l.Former == "" {
			nodes = append(nodes, fleet.Node{Status: &control.Status{Machine: control.Machine{
				Name: l.Name, Address: l.Address, Gateway: l.Gateway, Zone: l.Zone, Platform: l.Platform, Incarnation: l.Incarnation,
			}}})
		}
	}
	slices.SortFunc(nodes, func(a, b fleet.Node) int { return cmp.Compare(a.Machine.Name, b.Machine.Name) })
	return nodes
}

// remove answers admin.OpRemove.
func (r *leaderState) remove(ctx context.Context, machines []string) (struct{}, error) {
	if len(machines) > admin.MostRemoved {
		return struct{}{}, fmt.Errorf("at most %d machines can be removed at once", admin.MostRemoved)
	}
	r.awaitFleet(ctx) // A new leader takes every machine to be down.
	return struct{}{}, r.inventory.update(machines)
}
