package placewell

import (
	"fmt"
	"os"
	"runtime"

	"github.com/placewell/placewell/internal/agent/process"
	"github.com/placewell/placewell/internal/base/terminal"
)

// Each sample for the heap profile walks a deep stack, and local calls double what a request
// allocates. The rate is set this early since a profile is scaled by only its last value.
func init() {
	const goDefault, rate = 512 << 10, 2 << 20
	if runtime.MemProfileRate == goDefault {
		runtime.MemProfileRate = rate
	}
}

// Main runs the program, and exits when it ends. Under a node, it runs the
// modules that the manager assigns. Started by hand, as with "go run .", it
// serves every module in this process, with shared data in memory, on the
// address in PLACEWELL_HTTP (default 127.0.0.1:8080) and with the settings in the
// file PLACEWELL_CONFIG (default placewell.toml, if there is one).
func Main(modules ...Module) {
	if err := process.Run(modules); err != nil {
		fmt.Fprintln(terminal.Writer{To: os.Stderr}, "placewell:", err)
		os.Exit(1)
	}
	os.Exit(0)
}
