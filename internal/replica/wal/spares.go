package wal

import (
	"context"
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/base/pace"
)

// Long reports whether it is time to make the state durable and call Trim, given the index through which it last was.
func (l *Log) Long(durable uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.segments[0].retired || len(l.segments) > trimAbove && l.segments[len(l.segments)-trimAbove].lastIndex > durable
}

// Trim drops old segments that hold no entry after index, through which the
// state must be durable. Only one may run at a time.
func (l *Log) Trim(index uint64) error {
	for {
		l.mu.Lock()
		oldest, left, spares := l.segments[0], len(l.segments), len(l.spares)
		l.mu.Unlock()
		if left <= keep && !oldest.retired || oldest.lastIndex > index {
			return nil
		}
		name, spare := l.path(oldest.number), ""
		var err error
		if spares < maxSpares && oldest.whole && !oldest.retired {
			// The old name must be gone for good before the file is written again.
			spare = name + ".spare"
			err = errors.Join(l.fs.Rename(name, spare), SyncDir(l.fs, l.dir))
		} else {
			err = l.fs.Remove(name)
		}
		if err != nil {
			return err
		}
		l.mu.Lock()
		if l.segments = l.segments[1:]; spare != "" {
			l.spares = append(l.spares, spare)
		}
		l.mu.Unlock()
	}
}

// Retire begins a segment in a file that never held one, and has Trim remove all earlier files as soon as it may.
// It must not run beside Trim. After an error the log must be closed.
func (l *Log) Retire() error {
	l.appending.Lock()
	defer l.appending.Unlock()
	l.mu.Lock()
	spares := l.spares
	l.spares = nil
	for i := range l.segments {
		l.segments[i].retired = true
	}
	l.mu.Unlock()
	for _, spare := range spares {
		l.broken = errors.Join(l.broken, l.fs.Remove(spare))
	}
	if l.broken == nil {
		l.broken = l.roll()
	}
	return l.broken
}

// WantsSpare receives when it is time to call Prepare. A log that is hardly
// written never asks.
func (l *Log) WantsSpare() <-chan struct{} { return l.wantsSpare }

// Prepare writes a file of zeros for the next segment, unless there is one to
// reuse. Only one may run at a time. If ctx ends, it leaves a file that Open removes.
func (l *Log) Prepare(ctx context.Context) error {
	if l.hasSpare() {
		return nil
	}
	l.prepared++
	name := l.fs.PathJoin(l.dir, fmt.Sprintf("zeros%d.spare", l.prepared))
	file, err := l.fs.Create(name, category)
	if err != nil {
		return err
	}
	// Small syncs let the log's own in between. All of a group's replicas do this at once,
	// so they rest too, for up to a second in all.
	const piece, rest = 256 << 10, 16
	zeros, rester := make([]byte, min(l.segmentSize, piece)), pace.Rested()
	for size := int64(0); size < l.segmentSize && err == nil; size += int64(len(zeros)) {
		rester.Rest(rest)
		if _, err = file.Write(zeros); err == nil {
			err = errors.Join(file.SyncData(), ctx.Err())
		}
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spares = append(l.spares, name)
	return nil
}

func (l *Log) hasSpare() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.spares) > 0
}
