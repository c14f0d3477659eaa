package placewell_test

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/placewelltest"
)

// resize gives the result that its metadata names.
var resize = placewell.Method[[]byte, []byte]("bulk.Resize")

func TestTheLimitOnAValueIsExact(t *testing.T) {
	const count = 4 // bytes that give a long slice's length
	for layout, limit := range map[placewelltest.Layout]int{placewelltest.Apart: codec.MaxSize - count, placewelltest.Together: codec.MaxMemory} {
		t.Run(string(layout), func(t *testing.T) {
			most := make([]byte, limit+1)
			results := map[string][]byte{"at": most[:limit], "over": most}
			p := placewelltest.Start(t, layout, placewelltest.Config{Modules: []placewell.Module{
				module(resize, func(ctx context.Context, _ []byte) ([]byte, error) {
					return results[placewell.Metadata(ctx, "result")], nil
				}),
			}})
			// The metadata is nearly as long as it may be, and must not count.
			ctx := placewell.WithMetadata(p.Context(), "padding", string(most[:16<<10-32]))
			if _, err := resize.Call(ctx, results["at"]); err != nil {
				t.Errorf("an argument at the limit: %v", err)
			}
			if got, err := resize.Call(placewell.WithMetadata(ctx, "result", "at"), nil); err != nil || len(got) != limit {
				t.Errorf("a result at the limit: %d bytes, %v", len(got), err)
			}
			if _, err := resize.Call(ctx, results["over"]); !errors.Is(err, codec.ErrTooLarge) || placewell.Retryable(err) {
				t.Errorf("an argument over the limit: %v", err)
			}
			_, err := resize.Call(placewell.WithMetadata(ctx, "result", "over"), nil)
			if err == nil || placewell.Retryable(err) || errors.Is(err, placewell.ErrUnknown) {
				t.Errorf("a result over the limit: %v", err)
			}
		})
	}
}
