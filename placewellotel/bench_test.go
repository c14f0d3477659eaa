package placewellotel_test

import (
	"context"
	"testing"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewellotel"
	"github.com/placewell/placewell/placewelltest"
)

var repeat = placewell.Method[int, int]("loop.Repeat")

// BenchmarkCall times an empty call from one method to another.
func BenchmarkCall(b *testing.B) {
	loop := placewell.Define("loop", placewell.New[struct{}],
		placewell.Bind(repeat, func(_ *struct{}, ctx context.Context, n int) (_ int, err error) {
			for ; n > 0 && err == nil; n-- {
				_, err = empty.Call(ctx, n)
			}
			return n, err
		}))
	for _, layout := range []placewelltest.Layout{placewelltest.Together, placewelltest.Apart} {
		for _, mode := range []string{"off", "unsampled", "sampled"} {
			b.Run(string(layout)+"/"+mode, func(b *testing.B) {
				sampler := sdktrace.NeverSample()
				if mode == "sampled" {
					sampler = sdktrace.AlwaysSample()
				}
				provider := sdktrace.NewTracerProvider(sdktrace.WithSampler(sampler), sdktrace.WithBatcher(tracetest.NewNoopExporter()))
				modules := append(program(provider), loop)
				if mode != "off" {
					modules = placewellotel.Trace(provider, modules...)
				}
				p := placewelltest.Start(b, layout, placewelltest.Config{Modules: modules})
				ctx, _ := provider.Tracer("test").Start(p.Context(), "root")
				b.ReportAllocs()
				b.ResetTimer()
				// One long run would be the first, whose calls are all metered for the planner.
				for left := b.N; left > 0; left -= 100 {
					if _, err := repeat.Call(ctx, min(left, 100)); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
