package weavercall

import (
	"context"
	"testing"

	"github.com/ServiceWeaver/weaver/weavertest"
)

func BenchmarkCall(b *testing.B) {
	weavertest.Local.Bench(b, func(b *testing.B, m Mover) {
		b.ReportAllocs()
		ctx := context.Background()
		for b.Loop() {
			if _, err := m.Move(ctx, Point{ID: 1}); err != nil {
				b.Error(err)
			}
		}
	})
}
