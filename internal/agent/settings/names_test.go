package settings

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestNamesReachIntoNestedSettings(t *testing.T) {
	type pool struct {
		Size int
		Next *pool
	}
	type config struct {
		Since time.Time `toml:"since"`
		Rates struct{ Fuel int }
		Pools map[string][]pool
	}
	got := fmt.Sprint(Names([]*decl.Module{{Module: control.Module{Name: "m"}, NewConfig: func() any { return new(config) }}}))
	if want := "[m.Pools.*.Next m.Pools.*.Size m.Rates.Fuel m.since]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
