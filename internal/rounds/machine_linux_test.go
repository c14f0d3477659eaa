package rounds

import (
	"context"
	"io"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/must"
)

func oneCoreMachine(t *testing.T) *machine {
	before, m := runtime.GOMAXPROCS(1), must.Get(openMachine())
	t.Cleanup(func() {
		m.close()
		runtime.GOMAXPROCS(before)
	})
	return m
}

func TestRoundsLastAndPassEveryMessage(t *testing.T) {
	const messages = 50
	m := oneCoreMachine(t)
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	received := make(chan int64, 1)
	go func() {
		n, _ := io.Copy(io.Discard, from)
		received <- n
	}()
	began := time.Now()
	for range messages {
		must.Get(to.Write([]byte{1}))
		round(m, longest)
	}
	// Signals cut some short.
	if took := time.Since(began); took < messages*longest/4 {
		t.Errorf("%d rounds of %v took %v", messages, longest, took)
	}
	for to.Close(); len(received) == 0; {
		round(m, longest)
	}
	if n := <-received; n != messages {
		t.Errorf("%d of %d messages came through", n, messages)
	}
}

func TestRoundsEndWhenReadsAreFew(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if whileBusy(ctx, oneCoreMachine(t)); ctx.Err() != nil {
		t.Error("a process with no reads is still taken to be busy")
	}
}

func TestASingleCoreIsNeverShort(t *testing.T) {
	m := oneCoreMachine(t)
	runtime.LockOSThread() // the thread ends with the test, and so does its affinity
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() == 0; core++ {
		if all.IsSet(core) {
			one.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		t.Skip(err)
	}
	if got := m.ticks(); got != (ticks{}) {
		t.Errorf("one core has the ticks %+v", got)
	}
}
