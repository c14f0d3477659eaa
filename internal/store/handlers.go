package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// awaitFor is how long a server that cannot serve holds an OpAwait.
const awaitFor = time.Second

// register offers records to every member of the cluster, and the shard's
// settings only to those that run no user's code.
func (s *server) register(server *rpc.Server) {
	records, all := rpc.NewMux(), rpc.NewMux()
	for _, mux := range []*rpc.Mux{records, all} {
		mux.Handle(kv.OpList, s.list)
		mux.Handle(kv.OpTend, s.tend)
		kv.OpTestify.Handle(mux, s.await)
		kv.OpFollow.Handle(mux, s.follow)
		kv.OpSeen.Handle(mux, s.history.seen)
		kv.OpDescribe.Handle(mux, s.describe)
		kv.OpSubscribe.Handle(mux, s.relay.subscribe)
		kv.OpFetchReceipt.Handle(mux, s.fetchReceipt)
		kv.Forwarded(kv.OpTestify).Handle(mux, s.forwarder.await)
		s.forwarder.offer(mux, kv.OpGet, kv.OpSwap, kv.OpList, kv.OpTend, uint16(kv.OpFollow))
	}
	s.forwarder.offer(all, uint16(kv.OpSpaces), uint16(kv.OpConfigure), uint16(manage.OpReseal), uint16(manage.OpHold), uint16(manage.OpClaim))
	s.forwarder.offer(all, uint16(manage.OpBegin), uint16(manage.OpStop), uint16(manage.OpRestore), uint16(manage.OpTransfer))
	s.forwarder.offer(all, uint16(manage.OpPlanBackup))
	manage.OpHeat.Handle(all, s.heat)
	manage.OpTransfer.Handle(all, s.take)
	manage.OpBegin.Handle(all, s.beginGeneration)
	manage.OpLastCommit.Handle(all, s.history.lastCommit)
	manage.OpRemind.Handle(all, func(ctx context.Context, reminder manage.Reminder) (manage.Standing, error) {
		s.requireAsReminded(reminder)
		return s.history.remind(ctx, reminder)
	})
	manage.OpRecall.Handle(all, s.history.recall)
	kv.OpSpaces.Handle(all, s.spaces)
	manage.OpWallClock.Handle(all, func(context.Context, struct{}) (kv.Instant, error) { return kv.InstantOf(time.Now()), nil })
	manage.OpSnapshot.Handle(all, s.snapshot)
	kv.OpConfigure.Handle(all, s.configure)
	kv.OpFound.Handle(all, s.found)
	s.registerUpkeep(all)
	roles := pki.Operators(pki.Process, pki.Node, pki.Store, pki.Manager)
	server.Handle(kv.Service, roles, func(_ context.Context, peer rpc.Peer) rpc.Handler {
		if peer.Role == pki.Process || peer.Role == pki.Node {
			return records.Serve
		}
		if peer.Role == pki.Reader {
			return tablesOnly(records)
		}
		if peer.Role.Limited() {
			return all.Only(func(op uint16) bool { return op == uint16(kv.OpDescribe) }, fmt.Errorf("a %s cannot read or write records", peer.Role))
		}
		return all.Serve
	})
	server.Intercept(kv.Service, s.operate)
}

// operate takes a call that reads or writes one record, for a batch to answer.
func (s *server) operate(call rpc.Taken) bool {
	op := call.Op() &^ kv.FromFollower
	if op != kv.OpGet && op != kv.OpSwap && op != kv.OpSwapRelayed && op != kv.OpPost {
		return false
	}
	if op != call.Op() {
		s.forwarder.received.Add(1)
	}
	j := spareJobs.Get().(*job)
	j.ctx, j.call, j.relay = call.Context(), call, op == kv.OpSwapRelayed
	j.seen = &s.seen
	request := call.Request()
	if op == kv.OpPost {
		request, j.relay, j.postedTo = j.posting.Parse(request), true, s.relay
	}
	err := j.request.Parse(request)
	s.arrivals.add(&j.request, op)
	s.counting.Load().add(j.request.Key)
	if step := j.request.Step; step != nil {
		for i := range step.Riders {
			s.counting.Load().add(step.Riders[i].Key)
		}
	}
	switch {
	case err != nil:
		j.end(refusal(err))
	case op == kv.OpGet:
		s.addRead(j)
	case (len(s.writes) >= crowdedAt || len(request) >= largeWrite && rpc.HeldBytes() > maxHeld) && !j.request.Finishes():
		j.end(kv.ErrBusy)
	case j.request.Queue:
		s.keyTurns.add(j)
	default:
		s.writes.add(j)
	}
	return true
}

func (s *server) await(ctx context.Context, told kv.Testimony) (kv.Description, error) {
	s.arrivals.searches.Add(1)
	s.history.hearing.take(told)
	held, cancel := context.WithTimeout(ctx, awaitFor)
	defer cancel()
	d, err := s.engine.Await(held)
	if s.forwarder.group == nil {
		ctx = held // A leader gets as long as any read does, or the clients of a slow shard could never find it again.
	}
	err = cmp.Or(err, s.history.fault())
	var early error
	if err == nil {
		known := s.history.evidence()
		err = s.viewAnyShard(ctx, nil, func(v *shard.View) {
			d.Time, d.Instant, d.Holder.Shard, d.Stopped = v.Date(), v.Instant(), v.Settings().ID(), v.Stopped()
			d.Format, d.ListedIn = v.Settings().Format, kv.ListedIn(v.Settings().Generation)
			d.Descends = v.NeedsReminder(false) && !v.Unchecked(told.Commits...)
			if d.Doubtful = known.unproven(v); known.hearing && v.NeedsReminder(known.expected) {
				early = errHearing
			} else if !s.history.tenure.allows(leaseNeeded(v), 0) {
				early = errUnleased
			}
		})
	}
	if err = cmp.Or(err, early); err != nil {
		return d, outcome.Refused("not serving: %s", err.Error())
	}
	d.Stopwatch = kv.Stopwatch()
	d.Blank = d.Database != "" && d.Holder.Shard == 0
	if group, ok := s.engine.(replicated); ok {
		status := group.Status()
		d.Group, d.Holder.Members = status.Group, addresses(status.Members)
	}
	return d, nil
}

func (s *server) found(ctx context.Context, f kv.Founding) (none struct{}, _ error) {
	d, err := s.engine.Describe(ctx)
	if err != nil {
		return none, err
	}
	// A shard that has outlived its first list has a former spare, which has none, and that one founds it.
	if len(d.Replicas) > 0 && !d.Used && !kv.SameServers(d.Replicas, f.Servers) {
		return none, outcome.Refused("the server was started with the replicas %v, not %v", d.Replicas, f.Servers)
	}
	return none, s.engine.Found(ctx, f.Servers)
}

func (s *server) describe(ctx context.Context, _ struct{}) (kv.Description, error) {
	d, err := s.engine.Describe(ctx)
	if err = cmp.Or(err, s.history.fault()); err == nil {
		d.Blank, _ = s.isBlank(ctx, d) // A server that cannot read is still described.
	}
	if waiting := s.history.waiting.Load(); waiting != nil && d.Database != "" {
		d.Waiting = (*waiting).Error()
	}
	return d, err
}

// isBlank reports whether the server uses a database that holds no shard. Rows do not show that, since a raised floor leaves some.
func (s *server) isBlank(ctx context.Context, d kv.Description) (blank bool, err error) {
	if d.Database != "" && !s.hasShard.Load() {
		err = s.viewAnyShard(ctx, nil, func(v *shard.View) { blank = v.Settings().Map == nil })
		s.hasShard.Store(err == nil && !blank)
	}
	return blank, err
}

func (s *server) spaces(ctx context.Context, _ struct{}) (reply kv.Spaces, err error) {
	err = s.view(ctx, nil, func(v *shard.View) {
		reply.Map = v.Settings().Map
		for _, space := range v.Spaces() {
			reply.Names = append(reply.Names, []byte(space))
		}
	})
	return reply, err
}

func (s *server) configure(ctx context.Context, want kv.Settings) (has kv.Settings, err error) {
	var rejected error
	err = s.change(ctx, func(b *shard.Batch) { rejected, has = b.Configure(want), b.Settings() })
	return has, cmp.Or(err, rejected)
}
