package process

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A hungProcess has one call that does not return. It lists the steps of its stop, each with its second.
type hungProcess struct {
	sick                             *control.Sickness
	leaked, attemptHangs, closeHangs bool

	began              time.Time
	steps              chan string
	abandoned, release chan struct{}
}

func (p *hungProcess) step(name string, hangs bool) {
	p.steps <- fmt.Sprint(name, "@", int(time.Since(p.began).Seconds()))
	if hangs {
		<-p.release
	}
}

func (p *hungProcess) AwaitAttempts()          { p.step("attempts", p.attemptHangs) }
func (p *hungProcess) Settle()                 { p.step("goroutines", false) }
func (p *hungProcess) AwaitDetached()          { p.step("goroutines", false) }
func (p *hungProcess) Sick() *control.Sickness { return p.sick }
func (p *hungProcess) HasLeaks() bool          { return p.leaked }
func (p *hungProcess) OnlyLeakedCalls() bool   { return p.leaked }
func (*hungProcess) OnlyLeakyModules() bool    { return true }

func (p *hungProcess) Abandon() bool {
	p.step("abandon", false)
	close(p.abandoned)
	return true
}

func TestALeakedCallSkipsNoStepOfAStop(t *testing.T) {
	sick := new(control.Sickness)
	for want, p := range map[string]*hungProcess{
		"attempts@60 goroutines@60 close@60 abandon@150 late@150 exit@150": {},
		"attempts@0 goroutines@0 close@0 abandon@90 late@90 exit@90":       {leaked: true},
		"attempts@0 goroutines@0 close@0 abandon@90 late@90 exit@120":      {leaked: true, closeHangs: true},
		"attempts@0 goroutines@60 close@60 abandon@150 late@150 exit@150":  {leaked: true, attemptHangs: true},
		"goroutines@0 close@0 abandon@0 late@0 exit@0":                     {leaked: true, sick: sick},
		"goroutines@0 close@0 abandon@0 late@0 exit@30":                    {leaked: true, sick: sick, closeHangs: true},

		"attempts@60 goroutines@60 goroutines@60 close@60 abandon@150 late@150 exit@150": {sick: sick},
	} {
		bubble.Test(t, func(t *testing.T) {
			p.began, p.steps, p.abandoned, p.release = time.Now(), make(chan string, 20), make(chan struct{}), make(chan struct{})
			defer close(p.release)
			outOfTime := func() bool { return time.Since(p.began) > time.Minute }
			err := stopInOrder(p, p, outOfTime, func() { <-p.release }, func() {
				p.step("close", false)
				<-p.abandoned
				p.step("late", p.closeHangs)
			})
			p.step("exit", false)
			var steps []string
			for len(p.steps) > 0 {
				steps = append(steps, <-p.steps)
			}
			if got := strings.Join(steps, " "); got != want || (err != nil) != p.closeHangs {
				t.Errorf("it took the steps %q and gave %v, want %q", got, err, want)
			}
		})
	}
}
