package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// A listing cannot show that a note is missing, and without one it may offer an instant that it must not.
// But every agreement is in the log too. So whoever reads the log checks it against the notes, and a shard checks that its last notes are there.

// datedBackWithin is more than the time by which a shard dates back its leaving a timescale.
const datedBackWithin = 5 * time.Second

// checkNoted fails with ErrDamaged unless the chain has an agreement's note. The zero value needs none.
func (c *Chain) checkNoted(agreed kv.Agreement) error {
	if name := agreementName(c.Name, agreed); agreed.At != 0 && !c.has(name) {
		return fmt.Errorf("%w: %s: %w, so the order of the shards' writes around %v is not known", ErrDamaged, name, fs.ErrNotExist, agreed.At)
	}
	return nil
}

// checkNotedIn is checkNoted for those agreements in some commands that matter.
func (c *Chain) checkNotedIn(commands [][]byte, matters func(kv.Agreement) bool) error {
	for _, encoded := range commands {
		command, unreadable := embedded.ParseCommand(encoded)
		if unreadable != nil {
			continue // A replay reports it.
		}
		if agreed := shard.AgreementIn(command.Rows); matters(agreed) {
			if err := c.checkNoted(agreed); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckNotes fails if the target has lost a note that bears on the order at an instant. It is given the shard's last agreement up to then.
func (a *Archive) CheckNotes(ctx context.Context, s Source, at kv.Instant, last kv.Agreement) error {
	if s.anyOrder {
		return nil
	}
	later := s.Log[len(s.Log.Through(at))-1:]
	if next := slices.IndexFunc(later, func(segment Segment) bool { return segment.Instant > at }); next >= 0 {
		later = later.Through(min(kv.InstantOf(later[next].Instant.Time().Add(datedBackWithin)), later.last().Instant))
	}
	lost := s.checkNoted(last)
	err := a.SalvageLog(ctx, s.Name, later, func(commands [][]byte) error {
		lost = cmp.Or(lost, s.checkNotedIn(commands, func(agreed kv.Agreement) bool { return agreed.At > at && agreed.After <= at }))
		return nil
	})
	if lost != nil {
		return fmt.Errorf("%w; to restore the instant all the same, add --accept-reordering", lost)
	}
	return err
}

// CheckLastNotes fails with ErrDamaged if the target lacks a shard's last agreement or the tenant's last tenure. The tenure is then noted again.
func (t *Tenant) CheckLastNotes(ctx context.Context, a *Archive, p kv.BackupProgress) (err error) {
	if p.Agreed.At != 0 {
		err = lossOf(a.find(ctx, agreementName(p.Chain, p.Agreed)))
	}
	if err == nil && t.tenure.leadership != 0 {
		err = lossOf(a.find(ctx, tenureName(p.Chain, t.tenure.after, leadershipName(t.tenure.leadership))))
	}
	if errors.Is(err, ErrDamaged) {
		t.tenure = notedTenure{}
	}
	return err
}
