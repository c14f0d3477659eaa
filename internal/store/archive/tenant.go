package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/placewell/placewell/internal/store/kv"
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

func turnsIn(names []string) (all turns) {
	for _, name := range names {
		var t turn
		if scans(name, turnForm, &t.number, &t.cluster, &t.role) {
			all = append(all, t)
		}
	}
	return all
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

// after returns the turns of other stores that follow one of a cluster's, and have not been marked.
func (all turns) after(number, cluster uint64) (later turns) {
	for _, other := range all {
		first, _ := all.first(other.cluster)
		shared := slices.ContainsFunc(all, func(t turn) bool { return t.number == first && t.cluster == cluster })
		if other.number == first && first > number && !shared && !all.disowned(other.cluster) {
			later = append(later, other)
		}
	}
	return later
}

func (all turns) hasHeir() bool {
	return slices.ContainsFunc(all, func(t turn) bool { return t.role == heir })
}

func (all turns) marks() (names []string) {
	for _, t := range all {
		names = append(names, turn{t.number, t.cluster, copied}.name())
	}
	return names
}

// isCopy reports whether a chain is marked, given the names in turnsFolder.
func isCopy(names []string, chain string) bool {
	return turnsIn(names).disowned(ClusterOf(chain)) || slices.Contains(names, copyPrefix+chain)
}

// Copies names the objects that keep the chains of a copy of the cluster out of the catalog.
func (a *Archive) Copies(ctx context.Context) ([]string, error) {
	names, err := a.list(ctx, turnsFolder, "")
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, string(copied)) }), err
}

// A Tenant is one shard leader's right to write to a target. The zero value is ready for use.
type Tenant struct {
	// seen has, for each mark that may be due, the count of the plan's repeats when its cause was first listed.
	seen      map[string]uint64
	renewals  int
	contested atomic.Bool
}

// MayPrune reports whether all that the target holds is this store's to delete. It may be called beside Renew.
func (t *Tenant) MayPrune() bool { return !t.contested.Load() }

// Renew must succeed before each round of shipping, with the shard's present account. Repeats counts how often the managers have given the plan.
// A chain that the target lacks must have been named under these managers.
func (t *Tenant) Renew(ctx context.Context, a *Archive, in kv.Inspection, managers pki.Cluster, repeats func() uint64) error {
	if managers.ID == 0 {
		return nil // Managers of v0.7.0 have no identity.
	}
	names, err := a.list(ctx, turnsFolder, "")
	if err != nil {
		return err
	}
	all := turnsIn(names)
	own := all.of(in.Backup.Chain, managers)
	later := all.after(own.number, own.cluster)
	evicted := isCopy(names, in.Backup.Chain) || all.disowned(own.cluster) || later.hasHeir()
	follows := slices.ContainsFunc(all, func(other turn) bool { return other.number < own.number })
	t.renewals++
	t.contested.Store(evicted || follows && t.renewals <= acceptedAfter)
	if evicted {
		return fmt.Errorf("%w, such as the one that a rehearsal was restored from; give `placewell backup start` an empty target", ErrSharedTarget)
	}
	rivals, err := a.rivalsOf(ctx, names, in)
	if err != nil {
		return err
	}
	if !slices.Contains(all, own) {
		return a.putPacked(ctx, own.name(), nil)
	}
	return t.mark(ctx, a, append(later.marks(), rivals...), repeats())
}

func (t *Tenant) mark(ctx context.Context, a *Archive, marks []string, repeats uint64) (err error) {
	if t.seen == nil {
		t.seen = map[string]uint64{}
	}
	for _, mark := range marks {
		if seen, known := t.seen[mark]; !known {
			t.seen[mark] = repeats
		} else if repeats >= seen+outlivedAfter {
			err = errors.Join(err, a.putPacked(ctx, mark, nil))
		}
	}
	return err
}
