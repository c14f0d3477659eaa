package main

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	// machineTimeout is how long one machine has to answer.
	machineTimeout = 3 * time.Second
	// machinesAtOnce bounds the handshakes under way, so that each ends in time on a small computer.
	machinesAtOnce = 256
)

// askMachines puts a question to each machine, and returns their answers and errors in the same order.
func askMachines[T any](ctx context.Context, machines []admin.Machine, ask func(context.Context, admin.Machine) (T, error)) ([]T, []error) {
	answers, errs := make([]T, len(machines)), make([]error, len(machines))
	var group errgroup.Group
	group.SetLimit(machinesAtOnce)
	for i, m := range machines {
		group.Go(func() error {
			limited, cancel := context.WithTimeout(ctx, machineTimeout)
			defer cancel()
			answers[i], errs[i] = ask(limited, m)
			return nil
		})
	}
	_ = group.Wait() // no function returns an error
	return answers, errs
}
