package wiring_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/wiring"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	larkspur = "../../../workloads/larkspur.json"
	odd      = "../workload/testdata/odd.json"
)

func load(t testing.TB, file string) *workload.Workload {
	w, err := workload.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func zero(*workload.State) func(context.Context, string) (int64, error) {
	return func(context.Context, string) (int64, error) { return 0, nil }
}

func TestMethodsGiveTheExpectedAnswersAndLogEachRun(t *testing.T) {
	for _, file := range []string{larkspur, odd} {
		bubble.Test(t, func(t *testing.T) {
			w, dir, runs := load(t, file), t.TempDir(), 0
			methods := wiring.Methods(w, &synth.Build{Label: "b7", Audit: &synth.Audit{Dir: dir}}, wiring.Framework{Counter: zero})
			for n := range 120 {
				route, key, id := w.Routes[n%len(w.Routes)], int64(n*n*n), fmt.Sprintf("id-%d", n)
				reply, err := methods[route.Method.Index].Enter(t.Context(), key, id)
				var got workload.Answer
				if err := errors.Join(err, json.Unmarshal(reply.AppendJSON(nil, "b7", 0), &got)); err != nil {
					t.Fatal(err)
				}
				want := route.Expect("b7", key, id)
				if runs += want.Runs; got.Digest != want.Digest || !slices.Equal(got.Counts, want.Counts) {
					t.Fatalf("%s: got %v, want %v", route.Name, got, want)
				}
			}
			logs, _ := filepath.Glob(dir + "/*")
			text, err := os.ReadFile(logs[0])
			if lines := strings.Count(string(text), "\n"); err != nil || lines != 1+runs {
				t.Errorf("the log has %d lines for %d runs: %v", lines, runs, err)
			}
		})
	}
}

func TestDamageInTransitIsNoticed(t *testing.T) {
	w := load(t, odd)
	for name, damage := range map[string]func(*synth.Request){
		"short": func(r *synth.Request) { r.Payload = r.Payload[:len(r.Payload)/2] },
		"key":   func(r *synth.Request) { r.Key++ },
	} {
		var methods []*synth.Method
		methods = wiring.Methods(w, &synth.Build{Label: "b1"}, wiring.Framework{Counter: zero, Link: func(to *workload.Method) wiring.Send {
			return func(ctx context.Context, r synth.Request) (synth.Reply, error) {
				damage(&r)
				return methods[to.Index].Serve(ctx, r)
			}
		}})
		if _, err := methods[0].Enter(t.Context(), 1, "x"); err == nil || !strings.Contains(err.Error(), "corrupt payload") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// BenchmarkBooking shows what the body costs with and without its fixed work.
func BenchmarkBooking(b *testing.B) {
	for _, work := range []bool{true, false} {
		b.Run(fmt.Sprint("work=", work), func(b *testing.B) {
			w := load(b, larkspur)
			w.DropState()
			methods := wiring.Methods(w, &synth.Build{Label: "b1"}, wiring.Framework{})
			for _, m := range methods {
				if !work {
					m.Steps = 0
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				if _, err := methods[0].Enter(b.Context(), 123456, "s1-12-1234567"); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
