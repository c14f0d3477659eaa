package main

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAServerOutlivesItsLog(t *testing.T) {
	const child = "PLACEWELL_TEST_LOGGER"
	if os.Getenv(child) != "" {
		shieldFromLog(rootCommand())
		for range 100 {
			slog.Info(strings.Repeat("more than a pipe holds ", 1000))
		}
		return
	}
	for _, readerExits := range []bool{true, false} {
		reader, writer, err := os.Pipe()
		must.Pass(t, err)
		if readerExits {
			reader.Close()
		}
		server := exec.CommandContext(t.Context(), must.Get(os.Executable()), "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		server.Env, server.Stderr = append(os.Environ(), child+"=1"), writer
		if err := server.Run(); err != nil {
			t.Errorf("with a reader that exits (%v): %v", readerExits, err)
		}
		reader.Close()
		writer.Close()
	}
}
