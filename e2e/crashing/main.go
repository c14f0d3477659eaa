// Crashing is examples/settle, in which a request's ID can name a point at which to stop,
// such as "exit-before-bank.Charge" or "hang-after-books.Record". An underscore and any text may follow.
package main

import (
	"context"
	"os"
	"strings"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/examples/settle/freight"
	"github.com/placewell/placewell/internal/agent/decl"
)

func stopAt(ctx context.Context, point string) {
	id := placewell.RequestID(ctx)
	switch order, _, _ := strings.Cut(id, "_"); order {
	case "exit-" + point:
		placewell.Logger(ctx).Info("exiting for " + id + ".")
		os.Exit(1)
	case "hang-" + point:
		placewell.Logger(ctx).Info("hanging")
		<-ctx.Done()
	}
}

func addStops[A, R any](binding decl.Binding) {
	if b, ok := binding.(*decl.Bound[A, R]); ok {
		run, name := b.Run, b.Contract().Name
		b.Run = func(ctx context.Context, module any, arg A) (R, error) {
			stopAt(ctx, "before-"+name)
			defer stopAt(ctx, "after-"+name)
			return run(ctx, module, arg)
		}
	}
}

func main() {
	for _, m := range freight.Modules {
		for _, binding := range m.Bindings {
			addStops[freight.Booking, int](binding)
			addStops[freight.Receipt, struct{}](binding)
		}
	}
	placewell.Main(freight.Modules...)
}
