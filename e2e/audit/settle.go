package audit

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// settlerPatience outlasts the 18 s for which the key of a dead gateway is running.
const settlerPatience = 25 * time.Second

// Settlement is one request that makes the application call placewell.Settle.
type Settlement struct {
	Span
	Name, Order, Result string
}

func (s Settlement) decided() bool { return s.Result == wire.Settled || s.Result == wire.Declined }

// Settle offers an answer of its own to a request's key, and records the result.
func (r *Recorder) Settle(request Attempt, gateway string) Settlement {
	s := Settlement{Name: r.newName(), Order: request.Order.ID, Span: Span{Start: wire.Now()}}
	body, _ := json.Marshal(wire.Answer{Order: s.Order, Caller: request.Caller, Settler: s.Name}) // it holds only strings
	client := http.Client{Transport: &r.transport, Timeout: clientPatience}
	response, err := client.Post(gateway+"/settle", "application/json", bytes.NewReader(body))
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if s.Result, s.End = string(body), wire.Now(); err != nil {
		s.Result = err.Error()
	}
	r.With(func(h *History) { h.Settlements = append(h.Settlements, s) })
	return s
}

// raceSettlers has two sweepers try to settle a request from its start. Each then asks for
// the key's answer, one as its owner and one as a stranger.
func (l *Load) raceSettlers(request Attempt) (wait func()) {
	var settlers sync.WaitGroup
	for role, caller := range map[string]string{retry: request.Caller, stranger: "user=other"} {
		settlers.Go(func() {
			for pause, began := 10*time.Millisecond, time.Now(); time.Since(began) < settlerPatience; pause = min(3*pause, 2*time.Second) {
				time.Sleep(rand.N(pause))
				if l.Settle(request, l.Gateway()).decided() {
					asking := request
					asking.Caller = caller
					l.Send(asking, role, l.Gateway())
					return
				}
			}
		})
	}
	return settlers.Wait
}

// checkSettling judges the attempts of one request against the settlements of its key.
func (c *checker) checkSettling(attempts []Attempt, settlements []Settlement) {
	for _, a := range attempts {
		if a.Order.Settles && a.Outcome == failed {
			c.report("settling", "%v had taken its token", a)
		}
		if a.Answer.Settler != "" && !stands(a, settlements) {
			c.report("settling", "%v got %+v, which is not the first answer stored by %+v", a, a.Answer, settlements)
		}
	}
	for _, s := range settlements {
		if !s.decided() && s.Result != wire.TooEarly && !c.excused(s.Span) {
			c.report("availability", "%+v, with no fault to excuse it", s)
		}
		for _, a := range attempts {
			switch {
			case !s.decided() || a.Role == stranger:
			case a.final() && (a.Answer.Settler != "") != (s.Result == wire.Settled):
				c.report("settling", "%+v, but %v got %+v", s, a, a.Answer)
			case a.Start > s.End && (a.Outcome == running || !a.final() && !c.excused(a.Span)):
				c.report("settling", "%+v was followed by %v", s, a)
			}
		}
	}
}

// stands reports whether an attempt's answer is from a settlement that may have been stored first.
func stands(a Attempt, settlements []Settlement) bool {
	i := slices.IndexFunc(settlements, func(s Settlement) bool { return s.Name == a.Answer.Settler })
	if i < 0 || settlements[i].Result == wire.TooEarly || settlements[i].Start > a.End {
		return false
	}
	return !slices.ContainsFunc(settlements, func(s Settlement) bool { return s.decided() && s.End < settlements[i].Start })
}
