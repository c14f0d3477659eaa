package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/transport/pki"
)

// A copy of the cluster, in a network with the same addresses, is restored just as a lost cluster is, and has the same label.
// Only the original knows that it has not ended. So each cluster takes a turn in the target before it ships anything, and
// one that outlives the start of a later turn marks that as a copy's. The copy then stops, and no catalog has its chains.
// An operator's --take-over decides the other way. Managers that are restored over a living store share its turn.

const (
	turnsFolder = "clusters/"
	turnForm    = turnsFolder + "%d-%d-%s"
	// outlivedAfter is how often managers must repeat the plan, once a later turn has been seen. A leader that wakes from a pause may do so once.
	outlivedAfter = 3
	// acceptedAfter is how many renewals a later turn leaves the earlier ones to object, before it prunes what they wrote.
	acceptedAfter = 10
)

// ErrSharedTarget stops the shipping of a store that has lost its target to another with its number.
var ErrSharedTarget = errors.New("the target belongs to another cluster with this store's number")

type role string

const (
	holder role = "holder"
	heir   role = "heir"
	copied role = "copy"
)

type turn struct {
	number, cluster uint64
	role            role
}

func (t turn) name() string { return fmt.Sprintf(turnForm, t.number, t.cluster, t.role) }

type turns []turn

func (a *Archive) turns(ctx context.Context) (all turns, _ error) {
	names, err := a.list(ctx, turnsFolder, "")
	for _, name := range names {
		var t turn
		if scans(name, turnForm, &t.number, &t.cluster, &t.role) {
			all = append(all, t)
		}
	}
	return all, err
}

// first returns the number of a cluster's earliest turn. The chains of an earlier release took none, and come before all.
func (all turns) first(cluster uint64) (number uint64, listed bool) {
	for _, t := range all {
		if t.cluster == cluster && (!listed || t.number < number) {
			number, listed = t.number, true
		}
	}
	return number, listed
}

func (all turns) disowned(cluster uint64) bool {
	number, _ := all.first(cluster)
	return slices.Contains(all, turn{number, cluster, copied})
}

// of returns the turn in which a chain is written under some managers.
func (all turns) of(chain string, managers pki.Cluster) turn {
	number, listed := all.first(ClusterOf(chain))
	if !listed && ClusterOf(chain) == managers.ID {
		number = 1
		for _, t := range all {
			number = max(number, t.number+1)
		}
	}
	if managers.Heir {
		return turn{number, managers.ID, heir}
	}
	return turn{number, managers.ID, holder}
}

// Copies names the objects that each keep the chains of a copy of the cluster out of the catalog.
func (a *Archive) Copies(ctx context.Context) (names []string, _ error) {
	all, err := a.turns(ctx)
	for _, t := range all {
		if t.role == copied && all.disowned(t.cluster) {
			names = append(names, t.name())
		}
	}
	return names, err
}

// A Tenant is one shard leader's right to write to a target. The zero value is ready for use.
type Tenant struct {
	// seen has, for each cluster of a later turn, the count of the plan's repeats when that was first listed.
	seen      map[uint64]uint64
	renewals  int
	contested atomic.Bool
}

// MayPrune reports whether all that the target holds is this store's to delete. It may be called beside Renew.
func (t *Tenant) MayPrune() bool { return !t.contested.Load() }

// Renew must succeed before each round of shipping. Repeats counts how often the managers have given the plan.
// A chain that the target lacks must have been named under these managers.
func (t *Tenant) Renew(ctx context.Context, a *Archive, chain string, managers pki.Cluster, repeats func() uint64) error {
	if managers.ID == 0 {
		return nil // Managers of v0.7.0 have no identity.
	}
	all, err := a.turns(ctx)
	if err != nil {
		return err
	}
	own := all.of(chain, managers)
	earliest, later := uint64(math.MaxUint64), turns(nil)
	for _, other := range all {
		first, _ := all.first(other.cluster)
		if other.number == first && first > own.number && !all.disowned(other.cluster) && !slices.Contains(all, turn{first, own.cluster, own.role}) {
			later = append(later, other)
		}
		earliest = min(earliest, other.number)
	}
	evicted := all.disowned(ClusterOf(chain)) || all.disowned(own.cluster) || slices.ContainsFunc(later, func(other turn) bool { return other.role == heir })
	t.renewals++
	t.contested.Store(evicted || own.number > earliest && t.renewals <= acceptedAfter)
	if evicted {
		return fmt.Errorf("%w, such as the one that a rehearsal was restored from; give `placewell backup start` an empty target", ErrSharedTarget)
	}
	if !slices.Contains(all, own) {
		return a.putPacked(ctx, own.name(), nil)
	}
	return t.disown(ctx, a, later, repeats())
}

func (t *Tenant) disown(ctx context.Context, a *Archive, later turns, repeats uint64) (err error) {
	if t.seen == nil {
		t.seen = map[uint64]uint64{}
	}
	for _, other := range later {
		if seen, known := t.seen[other.cluster]; !known {
			t.seen[other.cluster] = repeats
		} else if repeats >= seen+outlivedAfter {
			err = errors.Join(err, a.putPacked(ctx, turn{other.number, other.cluster, copied}.name(), nil))
		}
	}
	return err
}
