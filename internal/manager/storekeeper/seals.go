package storekeeper

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// The records are the authority on which schemas the store holds, and the log's
// catalog is only a claim about them. Each shard keeps a copy of that claim, its seal.
//
// Invariant: a shard's seal is true of its records, and of any write that it may get.
// A wider claim is sealed before it is logged, and a narrower one only after the
// records have been read. So whichever side goes back in time, a claim that has
// become false differs from some seal. The tables that differ are then read again,
// and until that ends no build starts or is cut to whose safety rests on the claim.

// auditWait is how long a deploy waits for tables to be read before it answers.
const auditWait = 10 * time.Second

const readingTables = "the managers are reading the store's records, to learn which schemas they have"

type seal struct {
	// Known is false until the shard's records have been read.
	Known bool
	Holds schema.Holdings
	// Survey marks the start of a reading. If it has gone by the end, the shard has
	// been restored or has gone back meanwhile.
	Survey uint64
	// Histories is kept by histories.go.
	Histories rollout.Histories `cbor:",omitempty"`
	// CopiedAt is when Histories last changed.
	CopiedAt copyDate `cbor:",omitzero"`
}

// A copyDate has the latest version in the managers' log, and the shard's generation.
type copyDate struct{ Version, Generation uint64 }

// sealOf takes a seal that it cannot read for none, which costs only a survey.
func sealOf(in kv.Inspection) seal {
	s, err := records.Decode[seal](in.Seal)
	if err != nil {
		return seal{}
	}
	return s
}

// disputed names the tables of which some shard's seal contradicts the log, or which may have forms that neither knows. With
// all, a shard has no seal, so any table may be affected.
func disputed(topology *manage.Topology, state *rollout.State) (tables []string, all bool) {
	promised := state.Data.Promised()
	for i, in := range topology.Shards {
		// A shard that is being added has only what the others vouch for.
		if s := sealOf(in); in.Answered() && (s.Known || i == 0 || !topology.Map.Adding(i)) {
			tables, all = append(tables, promised.Differences(s.Holds)...), all || !s.Known
		}
	}
	if slices.ContainsFunc(topology.Shards, kv.Inspection.Answered) {
		tables = append(tables, state.Data.Unsurveyed()...)
	}
	return tables, all
}

func inDispute(topology *manage.Topology, state *rollout.State) bool {
	tables, all := disputed(topology, state)
	return all || len(tables) > 0
}

// reseal replaces each shard's seal, provided that it is still the one in from.
func (k *Keeper) reseal(ctx context.Context, from []kv.Inspection, change func(seal) seal) error {
	defer k.work.Ring()
	for i := range from {
		if from[i].Removed {
			continue
		}
		next, err := records.Encode(change(sealOf(from[i])))
		if err == nil {
			err = k.client.Reseal(ctx, i, from[i].Seal, next)
		}
		if err != nil {
			return err
		}
		from[i].Seal = next
	}
	return nil
}

func sealing(state *rollout.State) func(seal) seal {
	promised := state.Data.Promised()
	return func(old seal) seal {
		return seal{Known: true, Holds: promised, Histories: old.Histories, CopiedAt: old.CopiedAt}
	}
}

// sealNewest gives an empty shard that is being added the seal of those that will fill it, so that no table needs
// to be read. It comes before any record, so a shard that goes back to before its seal has lost them all.
func (k *Keeper) sealNewest(ctx context.Context, topology *manage.Topology) error {
	newest, state := len(topology.Shards)-1, k.leader.Rollouts()
	givers := &manage.Topology{Map: topology.Map, Shards: topology.Shards[:newest]}
	unsealed := func(in kv.Inspection) bool { return !sealOf(in).Known && !in.Removed }
	if newest == 0 || !topology.Shards[newest].Empty || slices.ContainsFunc(givers.Shards, unsealed) || inDispute(givers, state) {
		return nil
	}
	sealed, err := records.Encode(sealing(state)(seal{}))
	if err != nil {
		return err
	}
	if err := k.client.SetUpNewest(ctx, topology.Map); err != nil {
		return err
	}
	if err := k.client.Reseal(ctx, newest, nil, sealed); !errors.Is(err, manage.ErrSealBroken) {
		return err
	}
	return nil // A change of schema has sealed it meanwhile.
}

// unsealable says why not every shard's seal can be changed, or returns "".
func unsealable(topology *manage.Topology) string {
	if slices.ContainsFunc(topology.Shards, func(in kv.Inspection) bool { return !in.Answered() && !in.Removed }) {
		return cmp.Or(topology.Fault(), topology.Silence(), "a shard is being set up")
	}
	return topology.Fault()
}

// Doubt says why the catalog cannot yet be trusted to judge a build, or returns "".
// One that reads all that the serving build does can make nothing worse.
func (k *Keeper) Doubt(state *rollout.State, tables []schema.Table) string {
	topology := k.latest()
	switch {
	case k.undecided() && topology != nil && topology.Silence() != "":
		return topology.Silence()
	case k.undecided(), k.unwitnessed():
		return awaitingWitnesses
	case topology != nil && recalled(topology, state) != state:
		return readingTables
	case topology != nil && awaitsHistories(topology, state):
		k.work.Ring()
		return "the store's shards are noting its fields"
	case k.shards.Load() != nil && awaitsExpiries(topology, state):
		k.work.Ring()
		return "a shard of the store must note its longer expiry"
	case topology != nil && k.awaitsBases(topology, state):
		return "the continuous backup is copying the shards' files; `placewell backup stop` would end this wait"
	case !relies(state, tables) || k.shards.Load() == nil:
		return ""
	case topology == nil:
		return "the managers are asking the store's shards"
	case topology.Fault() != "":
		return topology.Fault()
	case reliesOnDisputed(topology, state, tables):
		return cmp.Or(unsealable(topology), readingTables)
	case state.Restored && !slices.ContainsFunc(topology.Shards, kv.Inspection.Answered):
		return unsealable(topology)
	}
	return ""
}

func relies(state *rollout.State, tables []schema.Table) bool {
	return len(tables) > 0 && state.Restored || !schema.ReadsAllOf(tables, state.Serving.Build.Tables)
}

// reliesOnDisputed reports whether a build's safety rests on the claim about a table that is in
// dispute. The survey of any other table, as after each sweep, must not hold up a rollback.
func reliesOnDisputed(topology *manage.Topology, state *rollout.State, tables []schema.Table) bool {
	names, all := disputed(topology, state)
	return all || slices.ContainsFunc(tables, func(t schema.Table) bool {
		return slices.Contains(names, t.Name) && relies(state, []schema.Table{t})
	})
}

// Permit returns nil once next may be logged after state. The caller holds Leader.Deciding.
func (k *Keeper) Permit(state, next *rollout.State) error {
	if queued := state.Active(); queued.Phase == rollout.Queued {
		build, _ := state.Check(queued.Request) // Whether it passes is what may be in doubt.
		if doubt := k.Doubt(state, build.Tables); doubt != "" {
			return errors.New(doubt)
		}
	}
	if state.Restored && !next.Restored {
		if err := k.noteUnreadSeals(state); err != nil {
			return err
		}
	}
	if k.shards.Load() == nil || state.Data.Promised().Covers(next.Data.Promised()) {
		return nil
	}
	topology := k.latest()
	if topology == nil {
		return errors.New("the managers are asking the store's shards")
	}
	if why := unsealable(topology); why != "" {
		return errors.New("every shard must note the change of schema, and " + why)
	}
	if inDispute(topology, state) {
		return errors.New(readingTables)
	}
	ctx, cancel := context.WithTimeout(k.ctx, tellFor)
	defer cancel()
	return k.reseal(ctx, slices.Clone(topology.Shards), sealing(next))
}

// AwaitCatalog gives the catalog a while to catch up with the store before a deploy is
// judged by it. It returns the doubt that is left.
func (k *Keeper) AwaitCatalog(ctx context.Context, request rollout.Request) (doubt string, err error) {
	state := k.leader.Rollouts()
	build, _ := state.Check(request)
	if !relies(state, build.Tables) {
		return "", nil
	}
	if _, err := k.Discover(ctx); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, auditWait)
	defer cancel()
	for {
		looked := k.discovered.Next()
		if doubt = k.Doubt(k.leader.Rollouts(), build.Tables); doubt == "" || !sleep.AtMost(ctx, auditWait, looked) {
			return doubt, nil
		}
	}
}

// audit reads the tables that are in dispute, and corrects the log and the seals.
func (k *Keeper) audit(ctx context.Context) error {
	before := k.leader.Rollouts()
	if topology := k.latest(); topology == nil || unsealable(topology) != "" || !inDispute(topology, before) {
		return nil
	}
	topology, err := k.Discover(ctx)
	if err != nil || unsealable(topology) != "" {
		return err
	}
	// A change of schema that was sealed and not yet logged is no dispute.
	k.leader.Deciding.Lock()
	unchanged := k.leader.Rollouts() == before
	k.leader.Deciding.Unlock()
	if !unchanged || !inDispute(topology, before) {
		return nil
	}
	shards, mark := slices.Clone(topology.Shards), rand.Uint64()
	err = k.reseal(ctx, shards, func(old seal) seal { old.Survey = mark; return old })
	if errors.Is(err, manage.ErrSealBroken) {
		return nil // Histories were copied just then, and the next look begins again.
	}
	if err != nil {
		return err
	}
	found, err := k.survey(ctx, topology, before)
	if err != nil {
		return err
	}
	// A sweeper reports its last sweep as done until its orders stop asking for it. If
	// that sweep has been undone, they must be seen to stop before they ask again.
	if !before.Data.Promised().Covers(found) && !before.Restored && !sleep.For(ctx, lookEvery) {
		return ctx.Err()
	}
	// Histories may have been copied to the seals meanwhile, which leaves the mark.
	if topology, err = k.Discover(ctx); err != nil {
		return err
	}
	for i, in := range topology.Shards[:min(len(shards), len(topology.Shards))] {
		if sealOf(in).Survey == mark {
			shards[i] = in
		}
	}

	k.leader.Deciding.Lock()
	defer k.leader.Deciding.Unlock()
	next := k.leader.Rollouts().Surveyed(found, before, time.Now())
	if err := k.leader.Advance(next); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, tellFor)
	defer cancel()
	return k.reseal(ctx, shards, sealing(next))
}

// survey returns the sets of forms that the records of the disputed tables have.
func (k *Keeper) survey(ctx context.Context, topology *manage.Topology, state *rollout.State) (schema.Holdings, error) {
	tables, all := disputed(topology, state)
	if all {
		spaces, err := k.client.Spaces(ctx)
		if err != nil {
			return nil, err
		}
		tables = append(tables, slices.DeleteFunc(spaces, func(space string) bool { return !table.HasSchema(space) })...)
	}
	slices.Sort(tables)
	found, labels := schema.Holdings{}, labelsOf(topology, state)
	for _, name := range slices.Compact(tables) {
		sets, err := table.Survey(ctx, k.client, name)
		if err != nil {
			return nil, err
		}
		found[name] = nil
		for _, set := range sets {
			found[name] = append(found[name], labels.Labelled(name, set))
		}
	}
	return found, nil
}

// labelsOf gathers every form that has a name, since records carry only numbers.
func labelsOf(topology *manage.Topology, state *rollout.State) schema.Holdings {
	labels := schema.Holdings{}
	for _, build := range state.Builds() {
		for _, t := range build.Tables {
			labels[t.Name] = append(labels[t.Name], t.Forms)
		}
	}
	for _, in := range topology.Shards {
		for name, sets := range sealOf(in).Holds {
			labels[name] = append(labels[name], sets...)
		}
	}
	return labels
}
