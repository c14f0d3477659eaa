package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"debug/buildinfo"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/probe"
	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	libraryPath  = "github.com/placewell/placewell"
	hostPlatform = runtime.GOOS + "/" + runtime.GOARCH
)

// program is a binary that is ready to deploy.
type program struct {
	binary  string
	release control.Release
}

// prepare builds source into scratch if it is a directory, and has the binary
// describe itself and check its settings. The platform is the cluster's.
func prepare(ctx context.Context, out io.Writer, source string, chosen settings, scratch, platform string) (p program, err error) {
	info, err := os.Stat(source)
	if err != nil {
		return p, fmt.Errorf("the program must be a binary or the directory of a main package: %w", err)
	}
	if p.binary, err = filepath.Abs(source); err != nil {
		return p, err
	}
	native := p.binary
	if info.IsDir() {
		fmt.Fprintln(out, "building", source)
		if native, err = build(ctx, source, scratch, hostPlatform); err != nil {
			return p, err
		}
		if p.binary = native; platform != hostPlatform {
			p.binary, err = build(ctx, source, scratch, platform)
		}
	}
	if err == nil {
		p.binary, err = steadyCopy(p.binary, scratch, func() error {
			if err := checkBinary(native, source, platform, info.IsDir()); err != nil {
				return err
			}
			return p.describe(ctx, native, source, chosen, scratch)
		})
	}
	return p, err
}

// describe fills in the release from what the native binary says of itself.
func (p *program) describe(ctx context.Context, native, source string, chosen settings, scratch string) (err error) {
	// The binary checks the very bytes that it will be given. Only this user can read scratch.
	config := filepath.Join(scratch, defaultConfig)
	if err := os.WriteFile(config, chosen.resolved, 0o600); err != nil {
		return err
	}
	defer os.Remove(config)
	p.release.Config = chosen.text
	switch p.release.Program, err = probe.Describe(ctx, native, config); {
	case err != nil && chosen.keep && len(chosen.text) > 0:
		return fmt.Errorf("%s, with the settings of version %d: %w\ngive it others with --config FILE, or none with --no-config",
			source, chosen.before.Version, err)
	case err != nil:
		return fmt.Errorf("%s: %w", source, err)
	}
	return nil
}

// steadyCopy runs inspect, and returns a copy in scratch of the binary as that saw it. A build may replace the original before it has been hashed and sent.
func steadyCopy(binary, scratch string, inspect func() error) (string, error) {
	before, err := os.ReadFile(binary)
	if err == nil {
		err = inspect()
	}
	if err != nil {
		return "", err
	}
	if after, _ := os.ReadFile(binary); !bytes.Equal(before, after) { // One that cannot be read has changed too.
		return "", fmt.Errorf("%s changed while it was being read; nothing was deployed", binary)
	}
	copied := filepath.Join(scratch, "deployed")
	return copied, os.WriteFile(copied, before, 0o700)
}

// clusterPlatform returns what every machine runs, and guesses if there is none.
func clusterPlatform(machines []admin.Machine) (string, error) {
	var first admin.Machine
	for _, m := range machines {
		switch {
		case m.Platform == "" || m.State == admin.MachineExpired:
		case first.Platform == "":
			first = m
		case m.Platform != first.Platform:
			return "", fmt.Errorf("a version is one binary, but %s is %s and %s is %s", first.Name, first.Platform, m.Name, m.Platform)
		}
	}
	return cmp.Or(first.Platform, "linux/"+runtime.GOARCH), nil
}

func build(ctx context.Context, source, scratch, platform string) (binary string, err error) {
	system, architecture, _ := strings.Cut(platform, "/")
	binary = filepath.Join(scratch, "program-"+filepath.Base(architecture+"-"+system))
	cmd := exec.CommandContext(ctx, "go", "build", "-trimpath", "-o", binary, ".")
	cmd.Dir, cmd.Env = source, append(os.Environ(), "GOOS="+system, "GOARCH="+architecture)
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s for %s: %w\n%s", source, platform, err, bytes.TrimSpace(output))
	}
	return binary, nil
}

// checkBinary returns nil if a binary can describe itself here, and unless it has
// a twin that was built for the cluster, can run there too.
func checkBinary(binary, source, platform string, twin bool) error {
	info, err := buildinfo.ReadFile(binary)
	if err != nil || !slices.ContainsFunc(append(info.Deps, &info.Main), func(m *debug.Module) bool { return m.Path == libraryPath }) {
		return fmt.Errorf("%s is not a Go program (package main) that imports %s", source, libraryPath)
	}
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	const advice = "give its directory instead, and it is built as needed"
	switch built := settings["GOOS"] + "/" + settings["GOARCH"]; {
	case !twin && built != platform:
		return fmt.Errorf("%s is built for %s, and the cluster's machines are %s; %s", source, built, platform, advice)
	case built != hostPlatform:
		return fmt.Errorf("%s must run here once, to list its modules, but it is built for %s and this is %s; %s",
			source, built, hostPlatform, advice)
	}
	return nil
}

// commitOf returns the revision that a binary was built from, or "" if go build recorded none.
func commitOf(binary string) (commit string) {
	info, err := buildinfo.ReadFile(binary)
	if err != nil {
		return ""
	}
	for _, s := range info.Settings {
		switch {
		case s.Key == "vcs.revision":
			commit = s.Value + commit
		case s.Key == "vcs.modified" && s.Value == "true":
			commit += dirty
		}
	}
	return commit
}

// fingerprint tells one binary and settings from any other.
func (p program) fingerprint() (string, error) {
	binary, err := os.Open(p.binary)
	if err != nil {
		return "", err
	}
	defer binary.Close()
	settings := sha256.Sum256(p.release.Config)
	return blob.Hash(io.MultiReader(bytes.NewReader(settings[:]), binary))
}
