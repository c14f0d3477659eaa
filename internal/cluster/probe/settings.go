package probe

import (
	"context"
	"os"
	"path/filepath"
)

// CheckSettings runs a binary with a file of settings, and returns why it did not accept them.
func CheckSettings(ctx context.Context, binary string, text []byte) error {
	scratch, err := os.MkdirTemp("", "placewell-probe-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	config := filepath.Join(scratch, "settings.toml")
	if err := os.WriteFile(config, text, 0o600); err != nil {
		return err
	}
	_, err = Describe(ctx, binary, config)
	return err
}
