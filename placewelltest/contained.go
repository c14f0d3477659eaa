package placewelltest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/mirror"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/store/scratch"
)

// checkRounds is how often a difference must repeat. An answer that is a toss of a coin does so once in four million requests.
const checkRounds = 11

// A containedCheck runs copies of a test's requests, as a deploy would.
//
// It opens the modules three more times. One of the three runs a copy first, and then all three do. If that one alone then
// differs, the first copy has left something in its modules' memory.
type containedCheck struct {
	spare onebox.Config

	mu      sync.Mutex
	samples []gateway.Sample
}

// checkContained makes the box's server check each request before it ends the response.
func checkContained(ctx context.Context, config onebox.Config, box *onebox.Box, server *http.Server, fail func(error)) {
	c := &containedCheck{spare: onebox.Config{Program: config.Program, Settings: config.Settings, Store: config.Store, Uncut: true}}
	var oneIn []uint32
	for _, route := range config.Program.Routes {
		if oneIn = append(oneIn, 0); config.Program.Modules[route.Module].Contained {
			oneIn[len(oneIn)-1] = 1
		}
	}
	box.Gateway.Sample(onebox.Version, oneIn, func(sample gateway.Sample) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if sample.PassedOver == "" {
			c.samples = append(c.samples, sample)
		}
	})
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		box.Gateway.ServeHTTP(w, r)
		c.mu.Lock()
		samples := c.samples
		c.samples = nil
		c.mu.Unlock()
		for _, sample := range samples {
			if err := c.check(context.WithoutCancel(ctx), sample); err != nil {
				fail(fmt.Errorf("placewelltest: checking the Contained modules of %s: %w", config.Program.Routes[sample.Route].Pattern, err))
			}
		}
	})
}

func (c *containedCheck) check(ctx context.Context, sample gateway.Sample) error {
	differed, err := c.round(ctx, sample)
	for round := 1; round < checkRounds && len(differed) > 0 && err == nil; round++ {
		var again []string
		again, err = c.round(ctx, sample)
		differed = slices.DeleteFunc(differed, func(name string) bool { return !slices.Contains(again, name) })
	}
	if err == nil && len(differed) > 0 {
		err = fmt.Errorf("work that was not committed stays in a module's memory, and changes %s", strings.Join(differed, ", "))
	}
	return err
}

func (c *containedCheck) round(ctx context.Context, sample gateway.Sample) (differed []string, _ error) {
	trial := mirror.Trial{Source: scratch.ReadOnly(c.spare.Store)}
	for i := range trial.Targets {
		box, err := onebox.Start(ctx, c.spare, onebox.Together(len(c.spare.Program.Modules)))
		if err != nil {
			return nil, err
		}
		defer box.Close()
		trial.Targets[i] = mirror.Target{Copier: box.Gateway, Version: onebox.Version}
	}
	sample.Arrived = time.Now() // These modules serve nobody, so no value is too old for them.
	if trial.Once(ctx, sample) == agent.KeptContext {
		return nil, errors.New(string(agent.KeptContext))
	}
	round, _ := trial.Run(ctx, sample) // A copy that is stopped shows nothing, as in a deploy.
	return round.Differed(), nil
}
