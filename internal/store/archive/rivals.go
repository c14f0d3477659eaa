package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/store/kv"
)

// A cluster that is started from snapshots of every disk has even the original's identity, and shares its turn. But each of its shards begins a
// chain, since the original's has gone on. So chains are listed in order too, and a shard that serves on after a later one of its own has begun marks that.

const (
	// The numbers are the chain's place in the order, and one more than the generation in which it began. That is 0 if the chain is older than its entry.
	startForm  = turnsFolder + "chain-%d-%d-%s"
	copyPrefix = turnsFolder + "copy-"
)

// rivalsOf lists the chain of a shard that has the given account, unless names has it. It returns the marks for the later chains of that shard.
// One from an earlier generation is no rival, since an operator has left it behind.
func (a *Archive) rivalsOf(ctx context.Context, names []string, in kv.Inspection) (marks []string, _ error) {
	type start struct {
		place, generation uint64
		chain             string
	}
	own, shard := start{chain: in.Backup.Chain}, fmt.Sprint(OneShard(in.Settings.Index), "store-", in.Settings.Map.Store(), "-")
	var starts []start
	for _, name := range names {
		var s start
		if scans(name, startForm, &s.place, &s.generation, &s.chain) && strings.HasPrefix(s.chain, shard) {
			starts, own.place = append(starts, s), max(own.place, s.place+1)
		}
	}
	at := slices.IndexFunc(starts, func(s start) bool { return s.chain == own.chain })
	if at < 0 {
		if in.Backup.Instant == 0 {
			own.generation = in.Settings.Generation + 1
		}
		return nil, a.putPacked(ctx, fmt.Sprintf(startForm, own.place, own.generation, own.chain), nil)
	}
	for _, s := range starts {
		if in.Serves() && s.chain != own.chain && s.place > starts[at].place && s.generation > in.Settings.Generation {
			marks = append(marks, copyPrefix+s.chain)
		}
	}
	return marks, nil
}

// Outlive marks as copies the turns that began after that of a cluster whose managers run. It is for a command, since the cluster may have lost every shard.
func (a *Archive) Outlive(ctx context.Context, cluster uint64) error {
	if _, err := a.label(ctx); err != nil {
		return err
	}
	names, err := a.list(ctx, turnsFolder, "")
	all := turnsIn(names)
	number, listed := all.first(cluster)
	if later := all.after(number, cluster); listed && !later.hasHeir() && !all.disowned(cluster) {
		for _, mark := range later.marks() {
			err = errors.Join(err, a.putPacked(ctx, mark, nil))
		}
	}
	return err
}
