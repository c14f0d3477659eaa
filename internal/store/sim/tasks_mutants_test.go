package sim

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/testing/mutant"
)

func TestTaskMutants(t *testing.T) {
	for name, m := range map[string]struct{ file, right, wrong string }{
		"a commit needs no claim":    {"../agent/table/task.go", "if old == nil {", "if false {"},
		"a lost attempt is repeated": {"../agent/task/attempt.go", "case a.lost:", "case false:"},
		"a front is never lowered":   {"shard/front.go", " || k.Unpinned() < string(front.value)", ""},
		"a task starts early":        {"queue/clock.go", "return min(own, shard),", "return min(own, shard) + 1e6,"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output := mutant.Test(t, filepath.Join("..", m.file), m.right, m.wrong, "-run", "^TestTasksThroughFaults$", "-seeds", "40", "-failfast")
			if !bytes.Contains(output, []byte("broke a promise")) {
				t.Errorf("the mutant survived:\n%s", bytes.TrimSpace(output))
			}
		})
	}
}
