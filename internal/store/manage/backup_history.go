package manage

import (
	"cmp"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/store/kv"
)

// mostFormer bounds a history's former chains. The target's earlier notes have the rest.
const mostFormer = 4 * kv.MaxShards

// mostLeaderships bounds a history's leaderships. A restore asks which history it should read if the last that wrote has been forgotten.
const mostLeaderships = 256

// A BackupHistory lists the chains of a continuous backup that one cluster's managers have seen their store write.
// A copy of the cluster may have the original's every name and number, so nothing else tells their chains apart.
type BackupHistory struct {
	// Chains are those that the shards add to, and Former those that they have left, the latest first.
	Chains []string
	Former []FormerChain `cbor:",omitempty"`
	// Serial counts the changes, and Cluster names the last managers to have seen every shard write.
	Serial, Cluster uint64
	// Line changes wherever a copy may have branched off: when other managers go on with other chains, or a shard goes on from older disks.
	Line uint64
	// Leaderships has the random number that each leader of these managers drew, the latest first. It is no part of the history's name or note.
	Leaderships []uint64 `cbor:",omitempty" json:"-"`
}

// A FormerChain is one that a shard has left.
type FormerChain struct {
	Name string
	// Forked, unless it is 0, is the instant after which the chain has commits that the shard lacks, and that no operator gave up.
	Forked kv.Instant `cbor:",omitempty"`
}

// Left returns a former chain, or the zero value.
func (h BackupHistory) Left(chain string) FormerChain {
	if i := slices.IndexFunc(h.Former, func(f FormerChain) bool { return f.Name == chain }); i >= 0 {
		return h.Former[i]
	}
	return FormerChain{}
}

// Writes reports whether a chain is among the present ones.
func (h BackupHistory) Writes(chain string) bool { return slices.Contains(h.Chains, chain) }

// Has reports whether a chain is among the present or the former ones.
func (h BackupHistory) Has(chain string) bool { return h.Writes(chain) || h.Left(chain).Name != "" }

// Knows reports whether h has every chain that another history was writing.
func (h BackupHistory) Knows(other BackupHistory) bool {
	return !slices.ContainsFunc(other.Chains, func(chain string) bool { return !h.Has(chain) })
}

// Under returns the history with a leadership as its latest, and whether it had to be added. Zero is none.
func (h BackupHistory) Under(leadership uint64) (_ BackupHistory, added bool) {
	if leadership == 0 || slices.Contains(h.Leaderships, leadership) {
		return h, false
	}
	h.Leaderships = slices.Concat([]uint64{leadership}, h.Leaderships[:min(len(h.Leaderships), mostLeaderships-1)])
	return h, true
}

// Restored returns the history of a store once an order has been carried out.
func (h BackupHistory) Restored(order RestoreOrder) BackupHistory {
	from := order.History
	from.Leaderships = h.Leaderships
	if order.Rival || slices.ContainsFunc(h.Chains, func(chain string) bool { return from.Left(chain).Forked != 0 }) {
		return from
	}
	if !h.Knows(from) {
		h.Line = from.Line // So the line that it leaves can still be chosen.
	}
	h.Serial = max(h.Serial, from.Serial)
	h.Former = append(slices.DeleteFunc(from.all(), func(f FormerChain) bool { return h.Has(f.Name) }), h.Former...)
	for i, f := range h.Former {
		h.Former[i].Forked = cmp.Or(from.Left(f.Name).Forked, f.Forked)
	}
	return h
}

// all returns every chain as a former one.
func (h BackupHistory) all() (chains []FormerChain) {
	for _, chain := range h.Chains {
		chains = append(chains, FormerChain{Name: chain})
	}
	return append(chains, h.Former...)
}

// Follow returns the history that some managers have after a look at the shards that obey a plan. Line is a number that is not in use.
func (h BackupHistory) Follow(topology *Topology, plan kv.Instant, cluster, line uint64) BackupHistory {
	next := BackupHistory{Serial: h.Serial + 1, Cluster: h.Cluster, Line: h.Line, Leaderships: h.Leaderships}
	forks, shards := map[string]kv.Instant{}, topology.Map.Present()
	known, changed := BackupHistory{Former: h.all()}, len(h.Chains) > len(shards)
	for _, i := range shards {
		in, p := topology.Shards[i], topology.Shards[i].Backup
		mayYetStop := in.Doubtful && in.Serves() && p.Fork.Chain != "" && !h.Has(p.Chain)
		if !p.Joined || p.Plan != plan || mayYetStop {
			continue
		}
		next.Chains, changed = append(next.Chains, p.Chain), changed || !h.Writes(p.Chain)
		if !h.Has(p.Chain) && (h.Cluster != cluster || p.Fork.Chain != "") {
			next.Line = line
		}
		if !h.Has(p.Chain) && in.Serves() && p.Fork.Generation == in.Settings.Generation+1 {
			forks[p.Fork.Chain] = p.Fork.Instant
		}
		for chain := range strings.FieldsSeq(p.Company) {
			if !known.Has(chain) && len(known.Former) < mostFormer {
				known.Former, changed = append(known.Former, FormerChain{Name: chain}), true
			}
		}
	}
	if len(next.Chains) == len(shards) && h.Cluster != cluster {
		next.Cluster, changed = cluster, true
	}
	if !changed || len(next.Chains) == 0 {
		return h
	}
	for _, f := range known.Former {
		if !next.Writes(f.Name) && len(next.Former) < mostFormer {
			next.Former = append(next.Former, FormerChain{f.Name, max(f.Forked, forks[f.Name])})
		}
	}
	return next
}
