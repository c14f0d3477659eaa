package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell"
)

// ring's argument is its time, in Unix microseconds.
var ring = placewell.Task[int64]("timers.Ring")

// timers measures how late tasks start. It needs a cluster of one machine.
var timers = placewell.Define("timers", placewell.New[stopwatch],
	placewell.BindTask(ring, (*stopwatch).ring, placewell.Concurrency(512)),
	placewell.Route("POST /timers/{count}/{delay}/{apart}", (*stopwatch).set, placewell.Timeout(time.Hour)),
	placewell.Route("POST /lateness", (*stopwatch).report))

type stopwatch struct {
	mu   sync.Mutex
	late []time.Duration
}

func (s *stopwatch) ring(_ context.Context, due int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.late = append(s.late, time.Since(time.UnixMicro(due)))
	return nil
}

// set sends tasks at an even pace, each with the same delay. With ?keys=N they have so many keys, of which the first gets 1/√N of them.
// With ?cancel, each task's key is its own, and is cancelled before the task is due.
func (*stopwatch) set(w http.ResponseWriter, r *http.Request) {
	const senders = 400
	count, _ := strconv.Atoi(r.PathValue("count"))
	delay, _ := time.ParseDuration(r.PathValue("delay"))
	apart, _ := time.ParseDuration(r.PathValue("apart"))
	keys, _ := strconv.ParseFloat(r.FormValue("keys"), 64)
	cancels := r.Form.Has("cancel")
	var sends errgroup.Group
	began := time.Now()
	for first := range senders {
		sends.Go(func() (err error) {
			for i := first; i < count && err == nil; i += senders {
				at := began.Add(time.Duration(i) * apart)
				time.Sleep(time.Until(at))
				options := []placewell.SendOption{placewell.At(at.Add(delay))}
				if share := rand.Float64(); cancels {
					options, err = append(options, placewell.Key(strconv.Itoa(i))), ring.Cancel(r.Context(), strconv.Itoa(i-senders))
				} else if keys > 0 {
					options = append(options, placewell.Key(strconv.Itoa(int(share*share*keys))))
				}
				err = errors.Join(err, ring.Send(r.Context(), at.Add(delay).UnixMicro(), options...))
			}
			return err
		})
	}
	if err := sends.Wait(); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// report gives the count, and then in milliseconds the median, the 99th percentile and the most.
func (s *stopwatch) report(w http.ResponseWriter, _ *http.Request) {
	s.mu.Lock()
	late := slices.Clone(s.late)
	s.mu.Unlock()
	slices.Sort(late)
	if n := len(late); n > 0 {
		fmt.Fprintln(w, n, late[n/2].Milliseconds(), late[n*99/100].Milliseconds(), late[n-1].Milliseconds())
	}
}
