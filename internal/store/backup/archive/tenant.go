package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/placewell/placewell/internal/store/manage"
)

const (
	writerForm = historiesFolder + "writer-%d-%d-%s"
	// outlivedAfter is how often managers must repeat their history, once its successor has been seen. A leader that wakes from a pause may do so once.
	outlivedAfter = 3
)

// ErrChainTaken means that a leader of the same term, or a later one, writes the chain. If the caller still leads, that one leads a copy of its shard.
var ErrChainTaken = errors.New("another copy of the shard has written to its part of the backup")

// ErrEnteredLate means that the chain's end must be checked again, since the target did not have the tenant as its writer until now.
var ErrEnteredLate = errors.New("the shard is checking its part of the backup again")

// A Tenant is one shard leader's standing in a target. Only its reports may be called beside Renew.
type Tenant struct {
	// Term is that of the lead, and Process a random number.
	Term, Process uint64

	notes []note
	// leadership is that of the last Renew.
	leadership uint64
	tenure     notedTenure
	// seen has, for each objection that may be due, the count of the plan's repeats when its cause was first listed.
	seen                       map[string]uint64
	noted, mayPrune, contested atomic.Bool
	company                    atomic.Value
}

// MayPutBase reports whether the target knows whose chain this is. A base of any other would be in every history.
func (t *Tenant) MayPutBase() bool { return t.noted.Load() }

// MayPrune reports whether all that the target holds is this store's to delete.
func (t *Tenant) MayPrune() bool { return t.mayPrune.Load() }

// Contested reports whether the target has several histories, of which none has taken the others' place.
func (t *Tenant) Contested() bool { return t.contested.Load() }

// Company is as in kv.BackupProgress. A note that another cluster puts after Enter adds nothing to it.
func (t *Tenant) Company() string {
	company, _ := t.company.Load().(string)
	return company
}

func (t *Tenant) keepCompany(n note) {
	chains := append(strings.Fields(t.Company()), n.Chains...)
	slices.Sort(chains)
	t.company.Store(strings.Join(slices.Compact(chains), " "))
}

// Enter makes the tenant a chain's writer, or fails with ErrChainTaken.
func (t *Tenant) Enter(ctx context.Context, a *Archive, chain string) error {
	_ = a.putPacked(ctx, t.signature(chain), nil) // A full target must still be pruned, so it is Renew that insists.
	all, err := a.readHistories(ctx, t.notes)
	if err != nil {
		return err
	}
	t.notes, t.tenure = all.notes, notedTenure{}
	t.company.Store("")
	for _, n := range all.notes {
		if n.Writes(chain) {
			t.keepCompany(n)
		}
	}
	earlier, err := t.earlierWriters(all.objects, chain)
	for _, name := range earlier {
		_ = a.remove(ctx, name) // It only lengthens the listings.
	}
	return err
}

func (t *Tenant) signature(chain string) string {
	return fmt.Sprintf(writerForm, t.Term, t.Process, chain)
}

func (t *Tenant) earlierWriters(objects []string, chain string) (earlier []string, _ error) {
	for _, name := range objects {
		var term, process uint64
		var of string
		switch {
		case !scans(name, writerForm, &term, &process, &of) || of != chain:
		case term < t.Term:
			earlier = append(earlier, name)
		case process != t.Process:
			return nil, ErrChainTaken
		}
	}
	return earlier, nil
}

// CloseChain has every writer leave a chain, since two may have put segments that disagree.
func (a *Archive) CloseChain(ctx context.Context, chain string) error {
	return a.putPacked(ctx, fmt.Sprintf(writerForm, uint64(math.MaxUint64), 0, chain), nil)
}

// Renew must succeed before each round of shipping. It takes the History and Leadership of the last plan that any
// managers have given. The history is nil if the store has no managers. Repeats counts how often they have given a plan.
func (t *Tenant) Renew(ctx context.Context, a *Archive, chain string, last manage.BackupPlan, repeats uint64) error {
	history := last.History
	t.leadership = last.Leadership
	all, err := a.readHistories(ctx, t.notes)
	if err != nil {
		return err
	}
	t.notes = all.notes
	if _, err := t.earlierWriters(all.objects, chain); err != nil {
		return err
	}
	heads := all.heads()
	t.contested.Store(len(heads) > 1)
	t.mayPrune.Store(len(all.notes) == 0 || len(heads) == 1 && heads[0].Writes(chain))
	if !slices.Contains(all.objects, t.signature(chain)) {
		return cmp.Or(a.putPacked(ctx, t.signature(chain), nil), ErrEnteredLate)
	}
	if history == nil || !history.Writes(chain) {
		t.noted.Store(history == nil)
		return nil
	}
	own := noteOf(*history)
	if _, listed := named(all.notes, own.name); !listed {
		if err := a.Note(ctx, *history); err != nil {
			return err
		}
	}
	t.keepCompany(own)
	t.noted.Store(true)
	for _, later := range all.notes {
		if all.claims(later, own) && !later.Writes(chain) {
			err = errors.Join(err, t.object(ctx, a, own.outlived(later), repeats))
		}
	}
	return err
}

// object puts an objection once the managers have shown that they run. A shard that has none takes no writes.
func (t *Tenant) object(ctx context.Context, a *Archive, name string, repeats uint64) error {
	if t.seen == nil {
		t.seen = map[string]uint64{}
	}
	if seen, known := t.seen[name]; !known {
		t.seen[name] = repeats
	} else if repeats >= seen+outlivedAfter {
		return a.putPacked(ctx, name, nil)
	}
	return nil
}
