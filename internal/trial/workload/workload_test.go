package workload_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/workload"
)

func TestDigestsAgreeWithTheReference(t *testing.T) {
	text, err := os.ReadFile("testdata/digests.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range strings.Split(strings.TrimSpace(string(text)), "\n")[1:] {
		var file, build, route, id, want string
		var key int64
		if _, err := fmt.Sscan(line, &file, &build, &route, &key, &id, &want); err != nil {
			t.Fatal(err)
		}
		w, err := workload.Load(file)
		if err != nil {
			t.Fatal(err)
		}
		if got := w.Route(route).Expect(build, key, id).Digest; got != want {
			t.Errorf("%s: got %s", line, got)
		}
	}
}

func TestCommittedWorkloadsAreClean(t *testing.T) {
	files, _ := filepath.Glob("../../../workloads/*.json")
	if len(files) == 0 {
		t.Fatal("no workloads")
	}
	for _, file := range files {
		if w, err := workload.Load(file); err != nil {
			t.Error(err)
		} else if len(w.Warnings) > 0 {
			t.Error(file, w.Warnings)
		}
	}
}

const small = `{"machine": {"module_memory_mib": 10},
"modules": [{"name": "a", "memory_mib": 4, "methods": [
 {"name": "f", "wait_ms": 5, "state": {"table": "t", "op": "add", "by": "key"}, "calls": [{"to": "a.g", "times": 2}]},
 {"name": "g", "wait_ms": 10}]}],
"routes": [{"name": "r", "entry": "a.f", "keyed": true}],
"traffic": {"keys": 5, "phases": [{"seconds": 2, "load": 1, "mix": {"r": 1}}]},
"events": [{"at_s": 3, "do": "kill", "target": "machines:1%", "for_s": 4}, {"at_s": 1, "do": "rollout"}]}`

func TestBadFilesNameTheCause(t *testing.T) {
	for _, c := range [][3]string{
		{`"times": 2`, `"times": 2,`, "line 3: not JSON"},
		{`"times": 2`, `"times": "2"`, "line 3: modules.methods.calls.times must be a whole number, not string"},
		{`"times": 2`, `"percent": 101`, "percent is 101"},
		{`"times": 2`, `"times": -1`, "times is -1"},
		{`"to": "a.g"`, `"to": "a.h"`, `a.f calls "a.h", but there is no such method`},
		{`"wait_ms": 10`, `"calls": [{"to": "a.f"}]`, "cycle: a.f calls a.g calls a.f"},
		{`"wait_ms": 10`, `"calls": [null]`, "calls[0] is null"},
		{`"name": "g"`, `"name": "f"`, "two methods are named a.f"},
		{`"name": "a"`, `"name": "A"`, "lower-case"},
		{`"memory_mib": 4`, `"memory_mib": 11`, "fit no machine"},
		{`"memory_mib": 4`, `"max_share": 10`, "max_share is 10"},
		{`"op": "add"`, `"op": "drop"`, "one of read, add"},
		{`"op": "add"`, `"op": "put"`, "must be by id"},
		{`"keyed": true`, `"priority": "high"`, "neither critical nor sheddable"},
		{`"entry": "a.f"`, `"entry": "f"`, "no such method"},
		{`{"r": 1}`, `{"q": 1}`, `phases[0]: mix names "q"`},
		{`{"r": 1}`, `{}`, "no route a weight"},
		{`"keys": 5`, `"key": 5`, `unknown field "key"`},
		{`"kill"`, `"burn"`, `events[0]: do is "burn"`},
		{`machines:1%`, `machines:0`, "want leader"},
		{`machines:1%`, `module:b`, "no such module"},
		{small, `[]`, "the file must be an object"},
		{small, `null`, "modules is missing"},
	} {
		_, err := workload.Parse([]byte(strings.Replace(small, c[0], c[1], 1)))
		if err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: got %v, want %q", c[1], err, c[2])
		}
	}
}

func TestDefaultsAndScaling(t *testing.T) {
	w, err := workload.Parse([]byte("\uFEFF" + strings.Replace(small, `"keys"`, `"note": "x", "keys"`, 1)))
	if err != nil {
		t.Fatal(err)
	}
	w.ScaleTime(0.5)
	w.ScaleMemory(0.25)
	kill := w.Events[1]
	got := fmt.Sprint(w.Warnings, w.Duration(), w.Events[0].Schema, kill.AtS, *kill.ForS, kill.Who.Count(101), w.MemoryMiB(), w.Machine)
	if want := `[unknown field "note" is ignored] 1ssame1.5 2 2 1 {1 2.5}`; got != want || w.Routes[0].Wait != 25*time.Millisecond {
		t.Errorf("got %s and a wait of %v, want %s", got, w.Routes[0].Wait, want)
	}
	if w.DropState(); w.Routes[0].Keyed || len(w.Routes[0].Expect("b1", 0, "x").Counts) > 0 {
		t.Error("DropState left a key or a state operation")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(small))
	f.Fuzz(func(t *testing.T, data []byte) {
		if w, err := workload.Parse(data); err == nil && w.Routes[0].Expect("b1", 1, "x").Runs < 1 {
			t.Error("a request ran nothing")
		}
	})
}

func BenchmarkExpect(b *testing.B) {
	w, err := workload.Load("../../../workloads/larkspur.json")
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		w.Routes[0].Expect("b1", 123456, "s1-12-1234567")
	}
}
