package reserve

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/node/supervisor/budget"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// discardable returns the resident bytes of this process that the kernel may drop with no I/O.
func discardable(t *testing.T) (bytes int64) {
	t.Helper()
	for line := range strings.Lines(string(must.Get(os.ReadFile("/proc/self/smaps_rollup")))) {
		if _, err := fmt.Sscanf(line, "LazyFree: %d kB", &bytes); err == nil {
			return bytes << 10
		}
	}
	t.Fatal("the kernel does not count LazyFree")
	return 0
}

func TestTheKernelMayDiscardAllOfTheReserve(t *testing.T) {
	const version = 200 * mib
	if !hasFreeMemory() {
		t.Skip("the host has no free memory for a reserve")
	}
	var usage atomic.Pointer[Usage]
	usage.Store(&Usage{Largest: version, Total: version})
	k := New(Config{Cores: 1, Limit: version, Usage: func() Usage { return *usage.Load() }, Budget: budget.New(1, 1, func() budget.Sample { return budget.Sample{Idle: 1} })})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx) })
	defer running.Wait()
	defer stop()
	holds := func(want int64) func() bool {
		return func() bool {
			return k.Held() >= want && k.Held() <= want+slack && discardable(t) >= k.Held()-blockSize && discardable(t) <= k.Held()
		}
	}
	must.Eventually(t, "a version's memory is reserved", holds(version))
	usage.Store(&Usage{Largest: version, Total: 2 * version, Changing: true})
	must.Eventually(t, "green has it", holds(0))
	usage.Store(&Usage{Largest: version, Total: version})
	must.Eventually(t, "blue's is taken back", holds(version))
	stop()
	if running.Wait(); discardable(t) != 0 || k.Held() != 0 {
		t.Errorf("%d bytes outlive the keeper", discardable(t))
	}
}

func TestDiscardedBlocksAreReplaced(t *testing.T) {
	const size = 8 * blockSize
	b := must.Get(mapBlocks(size))
	defer b.unmap()
	if must.Get(b.grow(size, time.Hour)); b.forgetDiscarded() {
		t.Fatal("blocks were lost with no pressure")
	}
	for _, i := range []int{0, 3, 7} {
		must.Pass(t, advise(b.all[i], unix.MADV_DONTNEED)) // as reclaim does
	}
	if !b.forgetDiscarded() || b.size() != 5*blockSize {
		t.Fatalf("%d blocks of 8 are counted after 3 were lost", b.held)
	}
	if must.Get(b.grow(size, time.Hour)); b.forgetDiscarded() || b.size() != size || discardable(t) > size {
		t.Errorf("%d blocks are held, and %d bytes are resident", b.held, discardable(t))
	}
}

func TestOnlyFreshPagesAreTakenOnAnOverloadedMachine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		k := New(Config{Budget: budget.New(1, 1, func() budget.Sample { return budget.Sample{Held: true} })})
		time.Sleep(time.Minute)
		b := must.Get(mapBlocks(blockSize))
		defer b.unmap()
		for _, fresh := range []bool{false, true} {
			rest := must.Get(k.fill(b, &policy{}, target{least: blockSize, fresh: fresh, next: time.Second}))
			if taken := b.size() > 0; taken != fresh || rest <= 0 {
				t.Errorf("with fresh %v, it took %d bytes and rests for %v", fresh, b.size(), rest)
			}
		}
	})
}

func TestNothingIsLeftFreeForAProcessThatAsks(t *testing.T) {
	const version, step = leastVersion, 2 * blockSize
	if !hasFreeMemory() {
		t.Skip("the host has no free memory for a reserve")
	}
	usage := Usage{Largest: version, Total: version}
	k := New(Config{Cores: 1, Limit: version, Usage: func() Usage { return usage }, Budget: budget.New(1, 1, func() budget.Sample { return budget.Sample{Idle: 1} })})
	k.setBlocks(must.Get(mapBlocks(2 * version)))
	defer k.blocks.unmap()
	for k.blocks.size() < version {
		must.Get(k.look())
	}
	k.policy.grewAt = time.Time{} // Blue started long ago.
	usage.Changing, usage.Paced = true, true
	for usage.Total < 2*version {
		k.Give(step)
		usage.Total += step
		given := k.blocks.size()
		must.Get(k.look())
		if want := 2*version - usage.Total; given != want || k.blocks.size() != want {
			t.Fatalf("the reserve holds %d bytes after a step and %d after a look, want %d", given, k.blocks.size(), want)
		}
	}
}
