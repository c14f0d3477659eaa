package copied

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func open(t testing.TB) (*Memory, *View) {
	file := must.Get(NewFile())
	defer file.Close()
	memory, view := must.Get(OpenMemory(file)), must.Get(OpenView(file))
	t.Cleanup(func() { must.Pass(t, memory.Close()) })
	return memory, view
}

func markAll(w *Writer, mark clock.Time) {
	for bucket := range Buckets {
		w.RaiseMark(bucket, mark)
	}
}

func change(name, value string, lock kv.LockAge) kv.Change {
	return kv.Change{Name: []byte(name), Value: []byte(value), Lock: lock}
}

func read(r *Reader, key string) string {
	value, _, ok := r.Read(key)
	if !ok {
		return "too old"
	}
	return string(value)
}

func TestAReadIsNoOlderThanItsAgeOnTheSlowestClock(t *testing.T) {
	memory, view := open(t)
	r, want := view.Reader("t", 10*time.Second), func(r *Reader, key, want string) {
		t.Helper()
		if got := read(r, key); got != want {
			t.Errorf("%s reads as %q, want %q", key, got, want)
		}
	}
	want(r, "k", "too old")
	w := memory.Add("t")
	w.Put(change("k", "v", kv.Unlocked))
	want(r, "k", "too old")
	markAll(w, clock.Now().Add(-9100*time.Millisecond)) // On a clock that is 10% slow, that is over 10 s.
	want(r, "k", "too old")

	w.Put(change("locked lately", "v", kv.LockedLately))
	w.Put(change("locked earlier", "v", kv.LockedEarlier))
	w.Put(change("being inserted", "", kv.LockedLately))
	markAll(w, clock.Now())
	w.Put(change("locked lately", "v", kv.LockedLately))
	w.Put(change("just locked", "v", kv.LockedLately))
	want(r, "k", "v")
	want(r, "absent", "")
	want(r, "just locked", "v")
	want(r, "locked lately", "too old")
	want(r, "being inserted", "too old")
	patient := view.Reader("t", time.Hour)
	want(patient, "locked lately", "v")
	want(patient, "locked earlier", "too old")

	w.Remove()
	markAll(memory.Add("another"), clock.Now())
	want(r, "k", "too old")
	want(view.Reader("another", time.Hour), "k", "")
}

// Each value is its key and one letter many times, so a torn read shows. The sizes change, so records are moved all the time.
func TestReadersSeeWholeRecordsWhileTheyAreReplacedAndCompacted(t *testing.T) {
	const keys = 3000
	memory, view := open(t)
	w, model, random := memory.Add("t"), map[string]string{}, rand.New(rand.NewPCG(1, 2))
	markAll(w, clock.Now())
	put := func(n int) {
		key := fmt.Sprint("key ", n)
		value := key + strings.Repeat(string(rune('a'+random.IntN(26))), 1+random.IntN(600))
		if n%2 == 1 && random.IntN(4) == 0 {
			value = ""
		}
		model[key] = value
		w.Put(change(key, value, kv.Unlocked))
	}
	for n := range keys {
		put(n)
	}
	var readers sync.WaitGroup
	var done atomic.Bool
	for range 2 {
		readers.Go(func() {
			for r := view.Reader("t", time.Hour); !done.Load(); {
				n := rand.IntN(keys)
				key := fmt.Sprint("key ", n)
				value, _, ok := r.Read(key)
				rest, named := bytes.CutPrefix(value, []byte(key))
				whole := named && len(rest) > 0 && bytes.Count(rest, rest[:1]) == len(rest)
				if ok && !whole && (n%2 == 0 || len(value) > 0) {
					t.Errorf("%s reads as %q", key, value)
					return
				}
			}
		})
	}
	for range 200_000 {
		put(random.IntN(keys))
		if used := w.end - firstWord; used > 2*(w.live+leastVacant) {
			t.Fatalf("%d words are in use for records of %d", used, w.live)
		}
	}
	done.Store(true)
	readers.Wait()

	fresh := memory.Add("fresh")
	for key, value := range model {
		if fresh.Put(change(key, value, kv.Unlocked)); read(view.Reader("t", time.Hour), key) != value {
			t.Fatalf("%s is wrong in the end", key)
		}
	}
	if fresh.digests != w.digests || fresh.Bytes() != w.Bytes() {
		t.Error("the digests or the size depend on the order of the changes")
	}
}

func TestNoByteOfAReplacedValueRemains(t *testing.T) {
	memory, _ := open(t)
	w := memory.Add("t")
	for _, value := range []string{strings.Repeat("SECRET", 100), "kept"} {
		for n := range 5000 {
			w.Put(change(fmt.Sprint(n), value, kv.Unlocked))
		}
	}
	if bytes.Contains(w.region[:32<<20], []byte("SECRET")) {
		t.Error("the memory still has an old value")
	}
}

func TestTheLargestRecordAndTheEmptyKey(t *testing.T) {
	memory, view := open(t)
	w := memory.Add("t")
	markAll(w, clock.Now())
	for key, value := range map[string]string{strings.Repeat("k", kv.MaxName): strings.Repeat("v", kv.MaxValue), "": "v"} {
		if w.Put(change(key, value, kv.Unlocked)); read(view.Reader("t", time.Hour), key) != value {
			t.Errorf("a key of %d bytes is read wrongly", len(key))
		}
	}
}
