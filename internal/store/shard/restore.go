package shard

import (
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// restoreKey is the row of kv.Inspection.Restore.
const restoreKey = "n"

func (v *View) restoreMark() (m kv.RestoreMark) {
	row := v.row(restoreKey)
	if row == nil {
		return m
	}
	in := field.Read(row)
	m.Attempt, m.Stage, m.Pages = in.Uint(), kv.RestoreStage(in.Int(int(kv.Opened))), in.Uint()
	copy(m.Backup[:], in.Bytes())
	v.check(restoreKey, in.End())
	return m
}

func (b *Batch) markRestore(m kv.RestoreMark) {
	b.set(restoreKey, field.AppendBytes(field.AppendUints(nil, m.Attempt, uint64(m.Stage), m.Pages), m.Backup[:]))
}

// Restore takes a step if it follows from the shard's mark, and reports whether it has been
// taken, now or before. An attempt's first step is complete only once EraseFor has ended.
func (b *Batch) Restore(step kv.RestoreStep, today time.Time) (taken bool, err error) {
	mark, to, status := b.restoreMark(), step.To, kv.OK
	begins := to.Attempt != step.From.Attempt
	if begins && mark.Attempt == step.From.Attempt && mark.Stage <= kv.Loading {
		step.From = mark // The attempt that it takes over from may have loaded more meanwhile.
	}
	switch {
	case mark.Attempt == to.Attempt && (begins || mark.Stage >= to.Stage && mark.Pages >= to.Pages):
		return true, nil
	case mark != step.From:
		return false, nil
	case begins:
		to.Stage = kv.Erasing
		status, err = b.Hold(step.Shard)
	case !b.settings.held:
		return false, nil
	case to.Stage == kv.Loading:
		status, err = b.load(step.Page, today)
	case to.Stage == kv.Opened:
		b.Claim()
	}
	if err != nil {
		return false, err
	}
	if status != kv.OK {
		return false, errors.New(status.Err().Error()) // A refusal would be repeated without end.
	}
	b.markRestore(to)
	return true, nil
}

// EraseFor is Erase for one attempt at a restore. It stops if that has been displaced, or has begun to load.
func (b *Batch) EraseFor(attempt uint64, from string) string {
	mark := b.restoreMark()
	if mark.Attempt != attempt || mark.Stage != kv.Erasing {
		return ""
	}
	next := b.erase(from)
	if next == "" {
		mark.Stage = kv.Loading
		b.markRestore(mark)
	}
	return next
}
