package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/placewell/placewell/internal/cluster/admin"
)

const defaultConfig = "placewell.toml"

// settings is what a deploy will give its version, and where that comes from.
type settings struct {
	text []byte
	// file is the path that they were read from, if any.
	file string
	// keep says that they are the cluster's own.
	keep bool
	// before is what the cluster would have without this deploy.
	before admin.Settings
}

// chooseSettings takes, in this order: none if the operator said so, the named file,
// the default file in the program's directory, and those that the cluster has.
func chooseSettings(source, file string, none bool, before admin.Settings) (s settings, err error) {
	s = settings{file: file, before: before}
	if none {
		return s, nil
	}
	if file == "" {
		if info, err := os.Stat(source); err != nil || !info.IsDir() {
			source = filepath.Dir(source)
		}
		s.file = filepath.Join(source, defaultConfig)
		if _, err := os.Lstat(s.file); os.IsNotExist(err) {
			return settings{text: before.Text, keep: true, before: before}, nil
		}
	}
	if s.text, err = os.ReadFile(s.file); err != nil {
		return s, fmt.Errorf("settings: %w", err)
	}
	return s, nil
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
		return "the defaults; the cluster has none to keep, and there is no --config or " + defaultConfig
	}
	source := cmp.Or(s.file, "the defaults")
	if s.before.Version == 0 {
		return source
	}
	changes := cmp.Or(admin.ChangedSettings(s.before.Text, s.text), "no change")
	return fmt.Sprintf("%s; against version %d: %s", source, s.before.Version, printable(changes))
}
