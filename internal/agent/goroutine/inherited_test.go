package goroutine

import (
	"context"
	"runtime/pprof"
	"strings"
	"testing"
)

var inherited = NewInherited[int]("inherited")

func TestAnInheritedValueKeepsTheGoroutinesOtherLabels(t *testing.T) {
	pprof.Do(t.Context(), pprof.Labels("run", "7"), func(context.Context) {
		inherited.Set(t.Context(), 1)
		var profile strings.Builder
		if err := pprof.Lookup("goroutine").WriteTo(&profile, 1); err != nil || !strings.Contains(profile.String(), `{"inherited":"1", "run":"7"}`) {
			t.Errorf("the profile gave %v and\n%s", err, &profile)
		}
	})
}

func TestACopyOfItsLabelIsNoValue(t *testing.T) {
	pprof.Do(inherited.Set(t.Context(), 1), pprof.Labels("inherited", "1"), func(context.Context) {
		if inherited.Get() != nil {
			t.Error("the copy has a value")
		}
	})
}

func BenchmarkInherited(b *testing.B) {
	b.Run("set", func(b *testing.B) {
		for before := CurrentLabels(); b.Loop(); before.Restore() {
			inherited.Set(b.Context(), 1)
		}
	})
	b.Run("get", func(b *testing.B) {
		inherited.Set(b.Context(), 1)
		for b.Loop() {
			inherited.Get()
		}
	})
}
