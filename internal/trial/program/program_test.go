package program

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/trial/workload"
)

func TestEveryKindOfBuildCompiles(t *testing.T) {
	w, err := workload.Load("../workload/testdata/odd.json")
	if err != nil {
		t.Fatal(err)
	}
	_, builds := Builds(w)
	want := "map[0:{b2 false [convertible]} 1:{bad-b2 true [convertible]} 2:{b3 false [convertible breaking]} 3:{b4 false [convertible breaking]}]"
	if got := fmt.Sprint(builds); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if testing.Short() {
		t.Skip("runs the compiler")
	}
	dir := t.TempDir()
	if err := Compile(t.Context(), w, dir, "/audit"); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{Command, "b1", "b2", "bad-b2", "b3", "b4"} {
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
