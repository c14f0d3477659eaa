package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/must"
)

func TestTheAuditLogSaysWhatWasErasedOrRestored(t *testing.T) {
	for flag, cmd := range map[string]*cobra.Command{
		"--at=2027-01-08T15:04:05Z": restoreStoreCommand(),
		"--erase=bookings:Card":     deployCommand(),
		"--revive=bookings:Card":    deployCommand(),
	} {
		must.Pass(t, cmd.ParseFlags([]string{flag}))
		if line := commandLine(cmd, nil); !strings.Contains(line, flag) {
			t.Errorf("%s is logged as %s", flag, line)
		}
	}
}
