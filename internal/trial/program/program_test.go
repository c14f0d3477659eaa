package program

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

func TestEveryKindOfBuildCompiles(t *testing.T) {
	w, err := workload.Load("../workload/testdata/odd.json")
	if err != nil {
		t.Fatal(err)
	}
	_, builds := Builds(w)
	want := "map[0:{b2 false [convertible] <nil>} 1:{bad-b2 true [convertible] <nil>} " +
		"2:{b3 false [convertible breaking] <nil>} 3:{b4 false [convertible breaking] <nil>}]"
	if got := fmt.Sprint(builds); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if testing.Short() {
		t.Skip("runs the compiler")
	}
	dir := t.TempDir()
	w.Events = append(w.Events, workload.Event{Do: workload.BadRelease, How: synth.WrongWrites, Percent: new(2.5), Route: w.Routes[0].Name})
	if err := Compile(t.Context(), w, dir, "/audit"); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{Command, "b1", "b2", "bad-b2", "b3", "b4", "f1"} {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Error(err)
		}
	}
	w.DropState()
	w.Events = nil
	if err := Compile(t.Context(), w, dir, ""); err != nil {
		t.Errorf("without state: %v", err)
	}
}
