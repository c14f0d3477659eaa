// Package weavercall times Service Weaver's co-located call, as the root
// package's BenchmarkCall times Placewell's.
package weavercall

import (
	"context"

	"github.com/ServiceWeaver/weaver"
)

//go:generate env GODEBUG=gotypesalias=0 go tool weaver generate .

// Point is a flat argument.
type Point struct {
	weaver.AutoMarshal
	ID   int64
	X, Y float64
}

// Mover is the component.
type Mover interface {
	Move(context.Context, Point) (Point, error)
}

type mover struct{ weaver.Implements[Mover] }

func (*mover) Move(_ context.Context, p Point) (Point, error) {
	return Point{ID: p.ID, X: p.Y, Y: p.X}, nil
}
