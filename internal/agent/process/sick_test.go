package process

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// A leakyProcess has no live call. It lists the steps of its stop.
type leakyProcess struct {
	sick   *control.Sickness
	leaked bool
	steps  chan string
}

func (p *leakyProcess) AwaitAttempts()          { p.steps <- "attempts" }
func (p *leakyProcess) Settle()                 { p.steps <- "goroutines" }
func (p *leakyProcess) AwaitDetached()          { p.steps <- "goroutines" }
func (p *leakyProcess) Sick() *control.Sickness { return p.sick }
func (p *leakyProcess) HasLeaks() bool          { return p.leaked }
func (*leakyProcess) OnlyLeakedCalls() bool     { return true }
func (*leakyProcess) OnlyLeakyModules() bool    { return true }

func TestALeakedCallSkipsNoStepOfAStop(t *testing.T) {
	for want, p := range map[string]*leakyProcess{
		"":                          {},
		"attempts goroutines close": {leaked: true},
		"goroutines close exit":     {leaked: true, sick: new(control.Sickness)},
	} {
		synctest.Test(t, func(t *testing.T) {
			p.steps = make(chan string, 10)
			go func() {
				<-stopInOrder(p, p, func() { time.Sleep(time.Minute) }, func() { p.steps <- "close" })
				p.steps <- "exit"
			}()
			time.Sleep(10 * time.Second)
			var steps []string
			for len(p.steps) > 0 {
				steps = append(steps, <-p.steps)
			}
			if got := strings.Join(steps, " "); got != want {
				t.Errorf("before its calls had finished, it took the steps %q, want %q", got, want)
			}
			time.Sleep(time.Minute)
		})
	}
}
