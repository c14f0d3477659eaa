package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
)

const managersPrefix = ".placewell-managers-"

// managersFiles returns where the command may keep the managers' present addresses: beside the credential or, if that
// is read-only, in the user's cache. The name depends on the credential's list, so an operator who corrects that is obeyed.
func managersFiles(c *admin.Client, credential string) []string {
	sum := sha256.Sum256(fmt.Appendln(nil, c.Dialer.Credential.Cluster(), c.Managers))
	name := fmt.Sprintf(managersPrefix+"%x.json", sum[:8])
	paths := []string{filepath.Join(filepath.Dir(credential), name)}
	if cache, err := os.UserCacheDir(); err == nil {
		paths = append(paths, filepath.Join(cache, "placewell", name))
	}
	return paths
}

// remembered is what the command keeps of its cluster from one run to the next.
type remembered struct {
	admin.Addresses
	Tie enrol.Tie
}

// recallManagers gives the client what rememberManagers saved. A file that is absent or damaged leaves it the credential's list.
func recallManagers(c *admin.Client, credential string) {
	for _, path := range managersFiles(c, credential) {
		var saved remembered
		if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &saved) == nil {
			c.Remembered, c.Home().Path = saved.Addresses, path
			c.Home().SetTie(saved.Tie)
		}
	}
}

// rememberManagers saves the managers and their spares, so that later commands find them once the first addresses are all gone.
func rememberManagers(ctx context.Context, c *admin.Client, credential string) error {
	present, known := c.PresentManagers(ctx), c.Remembered
	if known.Members == nil {
		known.Members = c.Managers
	}
	if present.Members == nil {
		return nil
	}
	text, err := json.Marshal(remembered{present, c.Home().Tie()})
	if err != nil {
		return err
	}
	for _, path := range managersFiles(c, credential) {
		if saved, _ := os.ReadFile(path); bytes.Equal(saved, text) { // It is absent before the first command.
			return nil
		}
		if err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), renameio.WriteFile(path, text, 0o600)); err == nil {
			break
		}
	}
	if kv.SameServers(present.Members, known.Members) && slices.Equal(present.Spares, known.Spares) {
		return nil // The next command needs no file to find these managers.
	}
	return err
}
