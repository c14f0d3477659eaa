package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// keptBytes is the size of a claim, and of what outlives an answer.
	keptBytes = 40
	// workingSet is the number of keys that are overwritten or read.
	workingSet = 100_000
)

// A histogram counts latencies in steps of 0.1 ms, up to 20 s.
type histogram struct {
	buckets       [200_000]uint32
	count, errors int
}

func (h *histogram) add(other *histogram) {
	for i, n := range &other.buckets {
		h.buckets[i] += n
	}
	h.count, h.errors = h.count+other.count, h.errors+other.errors
}

// quantile is in milliseconds, rounded up.
func (h *histogram) quantile(q float64) float64 {
	seen := 0
	for i, n := range &h.buckets {
		if seen += int(n); float64(seen) >= q*float64(h.count) {
			return float64(i+1) / 10
		}
	}
	return 0
}

type load struct {
	options
	stores []kv.Store

	mu     sync.Mutex
	recent histogram
	failed error // the first
}

func (l *load) note(due time.Time, err error) {
	bucket := time.Since(due) / (100 * time.Microsecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.recent.buckets[min(int(bucket), len(l.recent.buckets)-1)]++
		l.recent.count++
	} else if l.recent.errors++; l.failed == nil {
		l.failed = err
	}
}

func (l *load) drain() *histogram {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.recent
	l.recent = histogram{}
	return &h
}

func (l *load) run(ctx context.Context) error {
	rate := l.rate
	var task func(kv.Store, time.Time)
	switch l.workload {
	case "ledger":
		rate, task = rate/2, l.book
	case "insert":
		task = func(s kv.Store, due time.Time) { l.write(s, due, kv.Write{Key: fresh(), Value: noise(l.size)}) }
	case "overwrite":
		task = func(s kv.Store, due time.Time) {
			l.write(s, due, kv.Write{Key: common(), Value: noise(l.size), Always: true})
		}
	case "read":
		task = func(s kv.Store, due time.Time) {
			key := common()
			if l.fill > 0 {
				key = l.filled(mathrand.IntN(l.fill)).Key
			}
			_, err := s.Get(context.Background(), key)
			l.note(due, err)
		}
	case "take", "booking":
		task = func(s kv.Store, due time.Time) { l.note(due, l.transact(context.WithoutCancel(ctx), s)) }
		if err := l.fillCounters(ctx); err != nil {
			return err
		}
	case "lone":
		for end := time.Now().Add(l.duration); time.Now().Before(end) && ctx.Err() == nil; {
			began := time.Now()
			_, err := l.stores[0].Get(ctx, common())
			l.note(began, err)
		}
		return l.failed
	case "scan":
		return l.scan(ctx)
	case "hot":
		return l.contend(ctx)
	default:
		return fmt.Errorf("there is no workload %q", l.workload)
	}
	var tasks sync.WaitGroup
	for n, start := 0, time.Now(); ctx.Err() == nil; n++ {
		due := start.Add(time.Duration(float64(n) / float64(rate) * float64(time.Second)))
		if due.Sub(start) >= l.duration {
			break
		}
		time.Sleep(time.Until(due))
		tasks.Go(func() { task(l.stores[mathrand.IntN(len(l.stores))], due) })
	}
	tasks.Wait()
	return l.failed
}

// noise returns bytes that do not compress.
func noise(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

func fresh() kv.Key { return kv.Key{Space: "/load", Name: string(noise(16))} }

func common() kv.Key { return kv.Key{Space: "/load", Name: strconv.Itoa(mathrand.IntN(workingSet))} }

// write makes a write that has no rival, and returns its revision.
func (l *load) write(s kv.Store, due time.Time, w kv.Write) uint64 {
	r, won, err := s.Swap(context.Background(), w)
	if err == nil && !won {
		err = errors.New("a write without a rival lost")
	}
	l.note(due, err)
	return r.Revision
}

func (l *load) newClaim() kv.Write {
	return kv.Write{Key: fresh(), Value: noise(keptBytes), Expiry: kv.Expiry{TrimAfter: l.trim, TrimTo: keptBytes, DeleteAfter: l.keep}}
}

func (l *load) book(s kv.Store, due time.Time) {
	w := l.newClaim()
	if w.If = l.write(s, due, w); w.If != 0 {
		w.Value = noise(l.size)
		l.write(s, time.Now(), w)
	}
}

// contend has each client replace one record again and again. An operation lasts
// until its client wins.
func (l *load) contend(ctx context.Context) error {
	end := time.Now().Add(l.duration)
	var clients sync.WaitGroup
	for _, s := range l.stores {
		clients.Go(func() {
			w := kv.Write{Key: kv.Key{Space: "/load", Name: "hot"}, Value: noise(l.size), Queue: l.fair, Guess: true}
			for began := time.Now(); began.Before(end) && ctx.Err() == nil; {
				r, won, err := s.Swap(ctx, w)
				if w.If = r.Revision; won || err != nil {
					l.note(began, err)
					began = time.Now()
				}
			}
		})
	}
	clients.Wait()
	return l.failed
}

// scan has some clients read the whole table again and again, as exports would.
func (l *load) scan(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, l.duration)
	defer cancel()
	space := fresh().Space
	if l.fill > 0 {
		space = table
	}
	var records atomic.Int64
	var scans errgroup.Group
	for _, s := range l.stores[:min(l.scans, len(l.stores))] {
		scans.Go(func() (err error) {
			for err == nil {
				err = s.Scan(ctx, space, func(string, kv.Record) error { records.Add(1); return nil })
			}
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
	}
	err := scans.Wait()
	fmt.Printf("scans read %.0f records a second\n", float64(records.Load())/l.duration.Seconds())
	return err
}
