package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/manager/admin"
)

const defaultConfig = "placewell.toml"

// settings is what a deploy will give its version, and where that comes from.
type settings struct {
	text []byte
	// resolved is text with its secrets filled in, as the program will read it.
	resolved []byte
	// file is the path that they were read from, if any.
	file string
	// keep says that they are the cluster's own.
	keep bool
	// before is what the cluster would have without this deploy.
	before admin.Settings
}

// chooseSettings takes none if the operator said so, or the named file, or else those that the cluster
// has. It takes no file that was not named, since the one in a program's directory is a developer's.
func chooseSettings(file string, none bool, before admin.Settings) (settings, error) {
	switch {
	case none:
		return settings{before: before}, nil
	case file == "" && admin.IsSealed(before.Text):
		return settings{}, fmt.Errorf("the cluster's settings are %w", admin.ErrSealed)
	case file == "":
		return settings{text: before.Text, keep: true, before: before}, nil
	case strings.ContainsAny(file, "\n=") && !exists(file):
		return settings{}, errors.New("--config takes the path of a file, and not the settings themselves")
	}
	text, err := textfile.Read(file)
	if err != nil {
		return settings{}, fmt.Errorf("settings: %w", err)
	}
	return settings{text: text, file: file, before: before}, nil
}

// developerSettings returns the path of the file that `go run` would read for a program, or "" if there is none.
func developerSettings(source string) string {
	if info, err := os.Stat(source); err != nil || !info.IsDir() {
		source = filepath.Dir(source)
	}
	if path := filepath.Join(source, defaultConfig); exists(path) {
		return path
	}
	return ""
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// String says where the settings come from and which ones change. It holds no value,
// since values may be secrets.
func (s settings) String() string {
	switch {
	case s.keep && s.before.Pending:
		return fmt.Sprintf("kept from version %d, or if that is dropped, from the version that serves then", s.before.Version)
	case s.keep && len(s.text) > 0:
		return fmt.Sprintf("kept from version %d (--config replaces them, and --no-config clears them)", s.before.Version)
	case s.keep:
		return "the defaults; the cluster has none to keep, and there is no --config"
	}
	source := cmp.Or(s.file, "the defaults")
	if s.before.Version == 0 {
		return source
	}
	changes := cmp.Or(admin.ChangedSettings(s.before.Text, s.text), "no change")
	return fmt.Sprintf("%s; against version %d: %s", source, s.before.Version, printable(changes))
}
