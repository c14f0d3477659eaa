package rawsock

import (
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAPeersReadWakesNobody(t *testing.T) {
	a, b, stop, err := pair("unix")
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	// The first message is too large to go at once, so the writer has had to wait.
	for _, size := range []int{8 << 20, 1} {
		sent := make(chan int)
		go func() { sent <- must.Get(a.Write(make([]byte, size))) }()
		must.Get(io.ReadFull(b, make([]byte, size)))
		<-sent
		l := a.(*Conn).socket.(*local)
		for _, w := range []*watcher{&l.in, &l.out} {
			_ = w.raw.Control(func(set uintptr) {
				if n, _ := unix.EpollWait(int(set), make([]unix.EpollEvent, 1), 0); n != 0 {
					t.Errorf("after %d bytes, the set for events %#x is ready", size, w.events)
				}
			})
		}
	}
}

func TestALocalSocketLeavesNoDescriptor(t *testing.T) {
	var open [2]int
	for i := range open { // the first round may start Go's poller
		_, _, stop, err := pair("unix")
		if err != nil {
			t.Fatal(err)
		}
		stop()
		open[i] = len(must.Get(os.ReadDir("/proc/self/fd")))
	}
	if open[1] > open[0] {
		t.Errorf("%d descriptors were open, and then %d", open[0], open[1])
	}
}
