package main

import (
	"bytes"
	"context"
	"debug/buildinfo"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/control"
)

const (
	libraryPath     = "github.com/placewell/placewell"
	defaultConfig   = "placewell.toml"
	describeTimeout = time.Minute
)

// program is a binary that is ready to deploy.
type program struct {
	binary  string
	release control.Release
}

// prepare builds source into scratch if it is a directory, and has the binary
// describe itself and check its configuration.
func prepare(ctx context.Context, source, config, scratch string) (p program, err error) {
	info, err := os.Stat(source)
	if err != nil {
		return p, fmt.Errorf("the program must be a binary or the directory of a main package: %w", err)
	}
	if p.binary, err = filepath.Abs(source); err != nil {
		return p, err
	}
	if info.IsDir() {
		if _, err := os.Stat(filepath.Join(source, defaultConfig)); err == nil && config == "" {
			config = filepath.Join(source, defaultConfig)
		}
		p.binary = filepath.Join(scratch, "program")
		build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-o", p.binary, ".")
		build.Dir = source
		if output, err := build.CombinedOutput(); err != nil {
			return p, fmt.Errorf("building %s: %w\n%s", source, err, bytes.TrimSpace(output))
		}
	}
	if !usesPlacewell(p.binary) {
		return p, fmt.Errorf("%s is not a Go program that imports %s", source, libraryPath)
	}
	if config != "" {
		if p.release.Config, err = os.ReadFile(config); err != nil {
			return p, err
		}
	}
	if p.release.Program, err = describe(ctx, p.binary, config); err != nil {
		return p, fmt.Errorf("%s: %w", source, err)
	}
	return p, nil
}

func usesPlacewell(binary string) bool {
	info, err := buildinfo.ReadFile(binary)
	return err == nil && slices.ContainsFunc(append(info.Deps, &info.Main), func(m *debug.Module) bool { return m.Path == libraryPath })
}

// describe runs the binary, which starts no module, to learn what it declares.
func describe(ctx context.Context, binary, config string) (declared control.Program, err error) {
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
		return declared, fmt.Errorf("it cannot describe itself (%w): %s", err, strings.TrimSpace(string(output)))
	}
	if err := json.NewDecoder(io.NewSectionReader(answer, 0, 1<<30)).Decode(&declared); err != nil {
		return declared, fmt.Errorf("it exited without describing itself; does main call placewell.Main? (%w)", err)
	}
	return declared, nil
}
