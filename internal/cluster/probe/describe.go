// Package probe learns about a user's binary by running it in the role that starts no module.
package probe

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/redact"
	"github.com/placewell/placewell/internal/cluster/control"
)

const describeTimeout = time.Minute

// Describe returns what a binary declares, once it has accepted the settings in the file config.
func Describe(ctx context.Context, binary, config string) (declared control.Program, err error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	answer, err := os.CreateTemp("", "placewell-program-")
	if err != nil {
		return declared, err
	}
	defer answer.Close()
	os.Remove(answer.Name())
	cmd := exec.CommandContext(ctx, binary)
	cmd.Env = append(os.Environ(), control.RoleEnv+"="+control.RoleDescribe, control.ConfigEnv+"="+config)
	cmd.ExtraFiles = []*os.File{answer}
	cmd.WaitDelay = time.Second
	if output, err := cmd.CombinedOutput(); err != nil {
		settings, _ := os.ReadFile(config) // The binary cannot have quoted a file that cannot be read.
		words := redact.ParseSettings(settings).HideText(strings.TrimSpace(string(output)))
		return declared, fmt.Errorf("it does not start (%w): %s", err, strings.TrimPrefix(words, "placewell: "))
	}
	if err := json.NewDecoder(io.NewSectionReader(answer, 0, 1<<30)).Decode(&declared); err != nil {
		return declared, fmt.Errorf("it exited without describing itself; does main call placewell.Main? (%w)", err)
	}
	return declared, nil
}
