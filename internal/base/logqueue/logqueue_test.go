package logqueue

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

// A sink takes nothing until it is opened.
type sink struct {
	open chan struct{}
	bytes.Buffer
}

func (s *sink) Write(p []byte) (int, error) {
	<-s.open
	return s.Buffer.Write(p)
}

func TestAStalledLogCostsOneWaitAndCountsWhatItLoses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const extra = 5
		log, line := &sink{open: make(chan struct{})}, strings.Repeat("x", 1023)+"\n"
		w, began := New(log), time.Now()
		fmt.Fprintln(w, "first")
		for range capacity/len(line) + extra {
			fmt.Fprint(w, line)
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("the server waited for %v", waited)
		}
		close(log.open)
		synctest.Wait()
		fmt.Fprintln(w, "last") // A log that works has each line before Write returns.
		want := "first\n" + strings.Repeat(line, capacity/len(line)) + "placewell: 5 lines were dropped here, because this log had stalled\nlast\n"
		if got := log.String(); got != want {
			t.Errorf("the log has %d bytes, not %d, and ends in %q", len(got), len(want), got[max(len(got)-100, 0):])
		}
	})
}
