package garbage

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestRoomFollowsThePointers(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		live, scanned uint64
		cores         int
		want          uint64
	}{
		{0, 0, 1, 100},
		{10 * mib, mib, 1, 100},
		{1600 * mib, mib, 1, 3},
		{1600 * mib, mib, 8, 17},
		{1600 * mib, 400 * mib, 1, 51},
		{1600 * mib, 1600 * mib, 1, 100},
		{1 << 40, 0, 1, 1},
	} {
		if got := percent(c.live, c.scanned, c.cores); got != c.want {
			t.Errorf("%+v: %d", c, got)
		}
	}
}

func TestLimitFollowsTheHeapUntilTheProgramChooses(t *testing.T) {
	t.Setenv("GOGC", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(defaultPercent))
	collectUntil := func(ok func(percent uint64) bool) {
		t.Helper()
		for giveUp := time.Now().Add(10 * time.Second); !ok(read("/gc/gogc:percent")); runtime.GC() {
			if time.Now().After(giveUp) {
				t.Fatalf("GOGC stays at %d", read("/gc/gogc:percent"))
			}
		}
	}
	Limit()
	table := make([]byte, 512<<20)
	collectUntil(func(percent uint64) bool { return percent < 10 })
	before := read("/gc/heap/allocs:bytes")
	if Touch(t.Context()); read("/gc/heap/allocs:bytes")-before < roomPerCore/2 || read("/gc/heap/allocs:bytes")-before >= mostTouched {
		t.Errorf("Touch made %d bytes", read("/gc/heap/allocs:bytes")-before)
	}
	runtime.KeepAlive(table)
	collectUntil(func(percent uint64) bool { return percent == defaultPercent })

	debug.SetGCPercent(7)
	rounds := 0
	collectUntil(func(percent uint64) bool { rounds++; return percent == 7 && rounds > 10 })
}

func TestAStoresRoomDoesNotGrowWithItsCores(t *testing.T) {
	t.Setenv("GOGC", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	defer debug.SetGCPercent(debug.SetGCPercent(defaultPercent))
	table := make([]byte, 512<<20)
	runtime.GC()
	if LimitStore(); read("/gc/gogc:percent") > 20 {
		t.Errorf("GOGC is %d", read("/gc/gogc:percent"))
	}
	runtime.KeepAlive(table)
}
