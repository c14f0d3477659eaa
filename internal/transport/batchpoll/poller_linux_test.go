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
	if whileBusy(ctx, machineWith(t, 1), singleMode{}); ctx.Err() != nil {
		t.Error("a process with no reads is still taken to be busy")
	}
}

func TestAProcessGivesUpItsSpareProcessorsOnlyWhileItReads(t *testing.T) {
	m, ended := machineWith(t, 2), make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer close(ended)
		var single singleMode
		for ctx.Err() == nil {
			single = whileBusy(t.Context(), m, single)
		}
	}()
	// These reads are too few for batching.
	began, made := time.Now(), 0
	for runtime.GOMAXPROCS(0) != 1 && time.Since(began) < time.Minute {
		for ; made < int(someReads*time.Since(began)/reviewEvery); made++ {
			NoteRead()
		}
		time.Sleep(time.Millisecond)
	}
	if time.Since(began) >= time.Minute {
		t.Error("the process kept its spare processor")
	}
	cancel()
	<-ended
	if got := runtime.GOMAXPROCS(0); got != 2 {
		t.Errorf("it has %d processors after its last read", got)
	}
}
