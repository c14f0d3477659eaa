package meet

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestHostsShareOneClockAndHandInEvidence(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	const hosts = 3
	dir, origin := t.TempDir(), time.Now().Add(time.Hour)
	m := Open(l, hosts, dir, 10)
	defer m.Close()
	var wg sync.WaitGroup
	for range hosts {
		wg.Go(func() {
			g, plan, err := Join[string](t.Context(), l.Addr().String())
			if err != nil || plan != "plan" {
				t.Error(plan, err)
				return
			}
			if bound, err := g.ClockError(t.Context()); err != nil || g.Origin.Sub(origin).Abs() > bound {
				t.Errorf("the clock is off by %v, but claims %v: %v", g.Origin.Sub(origin), bound, err)
			}
			if g.HandIn(t.Context(), make([]byte, 11)) == nil {
				t.Error("oversized evidence was taken")
			}
			if err := g.HandIn(t.Context(), fmt.Append(nil, g.Share)); err != nil {
				t.Error(err)
			}
		})
	}
	<-m.Full()
	if _, _, err := Join[string](t.Context(), l.Addr().String()); err == nil || !strings.Contains(err.Error(), "has all its client hosts") {
		t.Errorf("one host too many: %v", err)
	}
	ended, cancel := context.WithCancel(t.Context())
	if cancel(); !strings.Contains(fmt.Sprint(m.Await(ended)), "only 0 of 3") {
		t.Error("missing evidence was not reported")
	}
	m.Begin("plan", origin)
	if wg.Wait(); t.Failed() {
		return
	}
	if err := m.Await(t.Context()); err != nil {
		t.Fatal(err)
	}
	for share := range hosts {
		if text, err := os.ReadFile(File(dir, share)); string(text) != fmt.Sprint(share) {
			t.Errorf("share %d: %q, %v", share, text, err)
		}
	}
}
