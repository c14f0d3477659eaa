//go:build cgo

package main

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

const showArenaLimit = "PLACEWELL_TEST_ARENAS"

// This runs after the command's own init, since files are initialised in order of name.
func init() {
	if os.Getenv(showArenaLimit) != "" {
		fmt.Print(os.Getenv(arenaLimit))
		os.Exit(0)
	}
}

func TestAStoreServerHasOneArenaUnlessItIsToldOtherwise(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ command, variable, want string }{
		{"store", "OTHER=4", "1"},
		{"store", arenaLimit + "=4", "4"},
		{"node", "OTHER=4", ""}, // The user's program would inherit it.
	} {
		server := exec.CommandContext(t.Context(), must.Get(os.Executable()), c.command)
		server.Env = []string{showArenaLimit + "=1", c.variable}
		if got := string(must.Have(server.Output())(t)); got != c.want {
			t.Errorf("%s with %s has the limit %q, want %q", c.command, c.variable, got, c.want)
		}
	}
}
