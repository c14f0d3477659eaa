package batchpoll

import (
	"context"
	"io"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func machineWith(t *testing.T, processors int) *poller {
	before, m := runtime.GOMAXPROCS(processors), must.Get(openPoller())
	t.Cleanup(func() {
		m.close()
		runtime.GOMAXPROCS(before)
	})
	return m
}

func TestRoundsLastAndPassEveryMessage(t *testing.T) {
	for _, processors := range []int{1, maxProcessors} {
		t.Run(strconv.Itoa(processors), func(t *testing.T) { passMessages(t, pollMode{interval: maxInterval, processors: processors}) })
	}
}

func passMessages(t *testing.T, c pollMode) {
	const messages = 50
	m := machineWith(t, c.processors)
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
	var rested time.Duration
	for range messages {
		must.Get(to.Write([]byte{1}))
		rested += c.pollUntil(m, time.Now().Add(maxInterval))
	}
	// Signals cut some rests short.
	if rested < messages*maxInterval/4 {
		t.Errorf("in %d rounds of %v the processors rested for %v", messages, maxInterval, rested)
	}
	for to.Close(); len(received) == 0; {
		c.pollUntil(m, time.Now().Add(maxInterval))
	}
	if n := <-received; n != messages {
		t.Errorf("%d of %d messages came through", n, messages)
	}
}

func TestRoundsEndWhenReadsAreFew(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if whileBusy(ctx, machineWith(t, 1)); ctx.Err() != nil {
		t.Error("a process with no reads is still taken to be busy")
	}
}
