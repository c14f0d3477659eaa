package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	pollEvery = 200 * time.Millisecond
	// settleWithin is how long a shard has to ship its last commits, and its servers to start empty.
	settleWithin = 30 * time.Second
	// promisedLag is the most that a backup should lack.
	promisedLag = 5 * time.Second
)

// A Store is an order to put the whole store back as it was at an instant.
type Store struct {
	From    *archive.Archive
	History archive.Choice
	// At is 0 for the latest instant that the backup has.
	At      kv.Instant
	Scratch string
	// Replace allows shards that have been written to. AcceptLoss allows a backup that may lack some of the later keys.
	Replace, AcceptLoss bool
	// KeySpace has the idempotency keys. Those that were written after At are kept, without their answers.
	KeySpace string

	Client   *manage.Client
	Dialer   *rpc.Dialer
	Managers Managers
	// Say tells the operator of a step.
	Say func(string)

	attempt uint64
	shards  *kv.Map // for which the copies have been prepared
	chosen  archive.Chosen
}

// Managers log a restore, and decide whether it may go on.
type Managers interface {
	// OrderRestore is called before each step that changes the store.
	OrderRestore(context.Context, manage.RestoreOrder) error
	// Restoring reports whether an earlier run has stopped the shards, and none has served since.
	Restoring(context.Context) (bool, error)
	// FinishRestore begins a generation. It is called once the attempt holds every shard, with the seal of one of them.
	FinishRestore(ctx context.Context, attempt uint64, seal []byte) error
}

// Run restores the store into the shards of the client's map. After an error, it may be run again.
func (r *Store) Run(ctx context.Context) (err error) {
	if r.chosen, err = r.From.Choose(ctx, r.History); err != nil {
		return err
	}
	catalog := r.chosen.Catalog
	at := cmp.Or(r.At, catalog.Latest())
	if err := catalog.Check(at); err != nil {
		return err
	}
	if _, err := r.check(ctx, catalog, at); err != nil {
		return err
	}
	if unordered := catalog.InAnyOrder().Latest(); r.At == 0 && at != 0 && unordered.Time().Sub(at.Time()) > promisedLag {
		r.Say(fmt.Sprintf("the backup goes on to %v, but the order of the shards' writes after %v is not known; --accept-reordering restores those too", unordered, at))
	}
	r.attempt, r.shards = manage.NewAttempt(), nil
	if err := r.enter(ctx, manage.Fetching); err != nil {
		return err
	}
	r.Say(fmt.Sprintf("fetching the store as of %v", at))
	past, err := Fetch(ctx, r.From, catalog, at, r.Scratch)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, past.Close()) }()
	// Fetching may have taken hours.
	if catalog, err = r.listAgain(ctx); err != nil {
		return err
	}
	topology, err := r.check(ctx, catalog, at)
	if err != nil {
		return err
	}
	mark := kv.RestoreMark{Attempt: r.attempt, Stage: kv.Loading}
	if err := past.rearrange(ctx, topology, mark); err != nil {
		return err
	}
	past.acceptLoss, r.shards = r.AcceptLoss, topology.Map
	// Most of the later keys are read while the store still serves.
	if err := past.keepLaterKeys(ctx, catalog, topology.Map, r.KeySpace); err != nil {
		return err
	}
	growing, err := r.awaitGrowth(ctx, topology, catalog)
	if err = cmp.Or(err, r.checkLoss(catalog, at, growing)); err != nil {
		return err
	}
	if err := r.enter(ctx, manage.Stopping); err != nil {
		return err
	}
	if err = r.awaitStop(ctx, topology.Map, catalog, at, growing); err == nil {
		err = past.keepLaterKeys(ctx, catalog, topology.Map, r.KeySpace)
	}
	if err != nil {
		return fmt.Errorf("%w\nno shard has been replaced; to have those that were stopped serve again, run `placewell shard resume --accept-data-loss`", err)
	}
	// No chain may be called complete while its shard can still be resumed.
	if err := r.enter(ctx, manage.Replacing); err != nil {
		return err
	}
	for _, c := range catalog {
		if c.End().State == archive.Stopped && accountsFor(topology, catalog, c) {
			_ = r.From.Retire(ctx, c) // A target that is full must not stop a restore. A later one then needs AcceptLoss.
		}
	}
	if !r.chosen.Noted && slices.ContainsFunc(catalog, func(c *archive.Chain) bool { return c.Store == topology.Map.Store() }) {
		_ = r.From.Note(ctx, r.chosen.History) // If this is a rehearsal, the real store can still be named. A full target takes nothing from it either.
	}
	r.Say("replacing the shards")
	if err := past.each(ctx, func(ctx context.Context, i int, c *shardCopy) error { return r.install(ctx, topology.Map, i, c) }); err != nil {
		return err
	}
	if err := r.Managers.FinishRestore(ctx, r.attempt, past.Seal()); err != nil {
		return err
	}
	return r.Client.FinishRestore(ctx, topology.Map, mark)
}

// listAgain returns the chosen history's chains as they are now.
func (r *Store) listAgain(ctx context.Context) (archive.Catalog, error) {
	now, err := r.From.Choose(ctx, r.History)
	if err == nil && r.chosen.Noted && !now.History.Knows(r.chosen.History) {
		return nil, errors.New("another history has begun in the backup meanwhile; run the restore again")
	}
	r.chosen = now
	return now.Catalog, err
}

func (r *Store) enter(ctx context.Context, phase manage.RestorePhase) error {
	return r.Managers.OrderRestore(ctx, manage.RestoreOrder{Attempt: r.attempt, Phase: phase, Map: r.shards, History: r.chosen.History, Rival: r.chosen.Rival})
}

func (r *Store) group(servers []string) replica.Operator {
	return replica.Operator{Dialer: r.Dialer, Role: pki.Store, Members: servers}
}

// inspector does not wait for a shard that has empty servers and no leader, as one that an interrupted restore
// has half emptied. It gives that as empty, and as used too if its other servers may have records.
func (r *Store) inspector(ctx context.Context) manage.Inspector {
	return func(want kv.ShardID, servers []string) kv.Inspection {
		in := r.Client.Inspector(ctx)(want, servers)
		if in.Answered() || in.Empty {
			return in
		}
		statuses := r.group(servers).Statuses(ctx)
		empty := func(s replica.Status) bool { return s.Applied == 0 }
		mayServe := func(s replica.Status) bool { return s.Unreachable || s.Leading }
		if slices.ContainsFunc(statuses, empty) && !slices.ContainsFunc(statuses, mayServe) {
			return kv.Inspection{Empty: true, Used: len(slices.DeleteFunc(statuses, empty)) > 0}
		}
		return in
	}
}

// check returns the shards' accounts of themselves, unless the restore must be refused.
func (r *Store) check(ctx context.Context, catalog archive.Catalog, at kv.Instant) (*manage.Topology, error) {
	m := r.Client.Map()
	if err := r.Client.RequireEmbedded(ctx, m); err != nil {
		return nil, err
	}
	topology, err := manage.AwaitShards(ctx, m, r.inspector(ctx))
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(topology.Shards, func(in kv.Inspection) bool { return in.Used }); i >= 0 && !r.Replace {
		return nil, fmt.Errorf("%s has been written to; to take it back to %v all the same, add --replace", topology.Name(i), at)
	}
	if r.AcceptLoss {
		return topology, nil
	}
	willClose := func(c *archive.Chain) bool { return isShipping(topology, c) }
	return topology, cmp.Or(
		r.checkLoss(catalog, at, willClose), checkShipped(catalog, topology),
		checkStops(catalog, at, topology), r.checkLaterChains(ctx, catalog, at), r.checkSuccessors(ctx, catalog, topology),
	)
}

// awaitGrowth finds the chains that will get their shards' last commits. A shard's word is not enough, since
// it may be adding to a chain of the same name in another target, of which this one is a copy or a forerunner.
func (r *Store) awaitGrowth(ctx context.Context, topology *manage.Topology, catalog archive.Catalog) (growing func(*archive.Chain) bool, _ error) {
	before := map[string]kv.Instant{}
	for _, c := range catalog {
		before[c.Name] = c.End().Instant
	}
	growing = func(c *archive.Chain) bool { return isShipping(topology, c) && c.End().Instant > before[c.Name] }
	mayGrow := func(c *archive.Chain) bool {
		// A target that lacks what the shard had shipped before the catalog was refreshed is not the shard's.
		wentElsewhere := func(in kv.Inspection) bool { return in.Backup.Chain == c.Name && in.Backup.Instant > c.End().Instant }
		return isShipping(topology, c) && !growing(c) && !slices.ContainsFunc(topology.Shards, wentElsewhere)
	}
	return growing, r.awaitChains(ctx, catalog, mayGrow)
}

// awaitStop waits until no shard serves, and the catalog has the last commits of the growing chains.
func (r *Store) awaitStop(ctx context.Context, m *kv.Map, catalog archive.Catalog, at kv.Instant, growing func(*archive.Chain) bool) error {
	for {
		topology, err := manage.AwaitShards(ctx, m, r.inspector(ctx))
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(topology.Shards, kv.Inspection.Serves) {
			break
		}
		// The managers pass over a shard that is electing its leader.
		sleep.For(ctx, pollEvery)
		if err := cmp.Or(ctx.Err(), r.enter(ctx, manage.Stopping)); err != nil {
			return err
		}
	}
	if err := r.awaitChains(ctx, catalog, growing); err != nil {
		return err
	}
	return r.checkLoss(catalog, at, func(*archive.Chain) bool { return false })
}

// awaitChains refreshes the catalog until no chain that ends with a serving shard is awaited, or their time is up.
func (r *Store) awaitChains(ctx context.Context, catalog archive.Catalog, awaited func(*archive.Chain) bool) error {
	open := func(c *archive.Chain) bool { return c.End().State == archive.Serving && awaited(c) }
	for end := time.Now().Add(settleWithin); ; {
		err := r.From.Refresh(ctx, catalog)
		if err != nil || !slices.ContainsFunc(catalog, open) || time.Now().After(end) || !sleep.For(ctx, pollEvery) {
			return cmp.Or(err, ctx.Err())
		}
	}
}

// install empties the servers of a shard, and has them found a new group from its copy.
func (r *Store) install(ctx context.Context, m *kv.Map, i int, c *shardCopy) error {
	if !slices.Contains(m.Present(), i) {
		return nil
	}
	group := r.group(m.Shards[i])
	if err := r.vacate(ctx, group); err != nil {
		return err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	rows, w := io.Pipe()
	defer rows.Close()
	sending.Go(func() { w.CloseWithError(c.Send(w)) })
	return group.FormFrom(ctx, rows)
}

// vacate asks again until all are empty at once, since one that has started empty may join those that have not yet.
func (r *Store) vacate(ctx context.Context, group replica.Operator) error {
	for end := time.Now().Add(settleWithin); ; {
		left := slices.DeleteFunc(group.Statuses(ctx), func(s replica.Status) bool { return s.Unclaimed() && !s.Unreachable })
		// The managers are asked after the servers, and each server is told which group to
		// leave. So however late this order arrives, it empties no group of a later restore.
		if err := r.enter(ctx, manage.Replacing); err != nil || len(left) == 0 {
			return err
		}
		limited, cancel := context.WithDeadline(ctx, end)
		var asking sync.WaitGroup
		for _, s := range left {
			asking.Go(func() { _ = r.Client.Vacate(limited, s.Address, s.Group) }) // The next round shows whether it did.
		}
		asking.Wait()
		cancel()
		if time.Now().After(end) || !sleep.For(ctx, pollEvery) {
			return fmt.Errorf("%s has not started again empty; start it with an empty directory, and repeat the command", left[0].Address)
		}
	}
}

// rearrange makes the copies the held shards of the present map. Only the
// records of slots that have another shard now are read. The others stay in their files.
func (p *Past) rearrange(ctx context.Context, topology *manage.Topology, mark kv.RestoreMark) (err error) {
	m, floor := topology.Map, topology.Floor()
	var seals [][]byte
	for _, c := range p.copies {
		seals, floor = append(seals, c.was.Seal), max(floor, c.was.Settings.Floor)
	}
	// A seal vouches for one shard's records, so it holds for others only if all were sealed alike.
	common := seals[0]
	if len(slices.CompactFunc(slices.Clone(seals), bytes.Equal)) > 1 {
		common = nil
	}
	for _, i := range m.Present() {
		if p.copies[i] == nil {
			p.copies[i] = new(shardCopy)
			if p.copies[i].Offline, err = embedded.OpenOffline(p.dirOf(i), func(string) error { return nil }); err != nil {
				return err
			}
		}
		c := p.copies[i]
		adopt := func(b *shard.Batch) error {
			b.Adopt(kv.Settings{Map: m, Index: i, Floor: floor}, mark, common)
			return nil
		}
		if err := cmp.Or(c.change(adopt), c.keepOnly(c.holds)); err != nil {
			return err
		}
	}
	err = p.each(ctx, func(ctx context.Context, i int, c *shardCopy) error {
		return shard.CopySpans(c, nil, shard.Without(c.holds, m.Spans(i)), func(page *kv.Page, _ *shard.View) error {
			return cmp.Or(ctx.Err(), p.load(m, page))
		})
	})
	for _, i := range m.Present() {
		err = cmp.Or(err, p.copies[i].keepOnly(m.Spans(i)))
	}
	return err
}

// load gives each record of a page to the copy of the shard that owns it in m.
func (p *Past) load(m *kv.Map, page *kv.Page) error {
	for i, part := range page.ByOwner(m) {
		if err := p.copies[i].change(func(b *shard.Batch) error { return b.LoadAdopted(part, time.Now()) }); err != nil {
			return err
		}
	}
	return nil
}

// keepOnly drops the rows of every other slot.
func (c *shardCopy) keepOnly(kept []kv.Span) (err error) {
	for _, span := range shard.Outside(kept) {
		for from, more := "", true; more && err == nil; {
			err = c.change(func(b *shard.Batch) error {
				first, end := b.NextRows(span, from)
				if from, more = first, first != ""; more {
					b.DropRows(span, first, end)
				}
				return nil
			})
		}
	}
	return err
}
