package storekeeper

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/leads"
	"github.com/placewell/placewell/internal/store/manage"
)

// usageGrace is how long a server's usage may be late. One that is slower still misses a round.
const usageGrace = 500 * time.Millisecond

// balanceLeads moves the shards' leads as package leads decides, while this manager leads.
func (k *Keeper) balanceLeads() {
	var balancer leads.Balancer
	ctx := k.ctx
	for next := time.Now(); sleep.For(ctx, time.Until(next)); {
		next = time.Now().Add(manage.UsagePeriod)
		var shards [][]string
		if m := k.shards.Load(); m != nil {
			shards = m.Shards
		}
		usage := k.readUsage(ctx, slices.Concat(shards...))
		balancer.Unfit = k.leader.UnfitToLead()
		for _, move := range balancer.Step(clock.Now(), shards, usage) {
			k.handOver(ctx, move)
		}
		k.avoidUnfit(ctx, shards, usage, balancer.Unfit)
		k.noticeShortage(balancer.Short(clock.Now()))
		k.noticeSlowLinks(balancer.SlowLinks(clock.Now()))
	}
}

// readUsage leaves out the servers that are silent, and those that refuse: PostgreSQL's have no lead.
func (k *Keeper) readUsage(ctx context.Context, servers []string) map[string]manage.Usage {
	ctx, cancel := context.WithTimeout(ctx, manage.UsagePeriod+usageGrace)
	defer cancel()
	return fanout.Answers(servers, func(address string) (manage.Usage, error) { return k.client.Usage(ctx, address) })
}

func (k *Keeper) handOver(ctx context.Context, move leads.Move) {
	ctx, cancel := context.WithTimeout(ctx, usageGrace)
	defer cancel()
	log := k.leader.Logger.With("shard", move.Shard+1, "from", move.From, "to", move.To)
	if err := k.client.HandOver(ctx, move.From, move.To); err != nil {
		log.Warn("a shard's lead could not move", "cause", err)
		return
	}
	log.Info("moving a shard's lead", "load", fmt.Sprintf("%.2f", move.Before), "expected", fmt.Sprintf("%.2f", move.After))
}

// avoidUnfit tells each leader of its unfit followers. It waits for no answer, since the next round repeats it.
func (k *Keeper) avoidUnfit(ctx context.Context, shards [][]string, usage map[string]manage.Usage, unfit map[string]bool) {
	for _, servers := range shards {
		avoided := slices.DeleteFunc(slices.Clone(servers), func(address string) bool { return !unfit[address] })
		leader := slices.IndexFunc(servers, func(address string) bool { return usage[address].Leading })
		if len(avoided) == 0 || leader < 0 {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, usageGrace)
			defer cancel()
			_ = k.client.Avoid(ctx, servers[leader], avoided)
		}()
	}
}

func (k *Keeper) noticeShortage(shards []int) {
	subject := notice.Subject{Kind: "store_needs_hosts"}
	if len(shards) == 0 {
		k.leader.Notices.Clear(subject)
		return
	}
	var names []string
	for _, shard := range shards {
		names = append(names, fmt.Sprint("shard ", shard+1))
	}
	k.leader.Notices.Raise(subject, "the store needs more hosts; add a shard on new ones, or move replicas to them with `placewell replace`. "+
		"These have a leader that is short of CPU, and no replica with clearly more to spare: "+strings.Join(names, ", "))
}

func (k *Keeper) noticeSlowLinks(servers []string) {
	subject := notice.Subject{Kind: "store_link_slow"}
	if len(servers) == 0 {
		k.leader.Notices.Clear(subject)
		return
	}
	k.leader.Notices.Raise(subject, "these store servers take much longer than the others to hear from their shards, "+
		"so the lead is kept away from them; check their hosts' network: "+strings.Join(servers, ", "))
}
