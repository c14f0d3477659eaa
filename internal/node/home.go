package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// homeFile holds control.Machine.Home.
const homeFile = "directory-id"

// readHome returns what identifies a node's directory, and makes that up the first time.
func readHome(dir string) (string, error) {
	path := filepath.Join(dir, homeFile)
	id, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		id = []byte(rand.Text())
		err = renameio.WriteFile(path, id, 0o600)
	}
	if err != nil {
		return "", fmt.Errorf("cannot identify the node's directory: %w", err)
	}
	return strings.ToValidUTF8(string(id), "?"), nil
}
