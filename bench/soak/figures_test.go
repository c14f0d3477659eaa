package main

import (
	"io"
	"testing"
)

func TestOnlyLastingGrowthFailsASoak(t *testing.T) {
	for name, c := range map[string]struct {
		value func(round int) int
		grows bool
	}{
		"a cache that fills": {func(n int) int { return min(n, 20) * 10 }, false},
		"a log that is cut":  {func(n int) int { return 100 + n%5*30 }, false},
		"a leak":             {func(n int) int { return 100 + n }, true},
	} {
		var rounds []round
		for n := range 60 {
			rounds = append(rounds, round{{name, float64(c.value(n))}})
		}
		if err := judge(io.Discard, rounds); (err != nil) != c.grows {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
