package program

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/trial/workload"
)

const productModule = "github.com/placewell/placewell"

// ProxyFile is the name of the shipped HAProxy file, which Compile puts beside the command.
const ProxyFile = "haproxy.cfg"

// Command is the name of the product's command among the binaries.
const Command = "placewell"

// Compile writes the program under dir/src, and puts each build and the
// placewell command in dir.
func Compile(ctx context.Context, w *workload.Workload, dir, auditDir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	root, err := productRoot(ctx)
	if err != nil {
		return err
	}
	src := filepath.Join(dir, "src")
	files, err := moduleFiles(root)
	if err != nil {
		return err
	}
	first, byEvent := Builds(w)
	packages := map[string]bool{}
	for _, b := range append(slices.Collect(maps.Values(byEvent)), first) {
		if files[b.Label+"/main.go"], err = Source(w, b, auditDir); err != nil {
			return err
		}
		packages["./"+b.Label] = true
	}
	for name, text := range files {
		path := filepath.Join(src, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, text, 0o644)); err != nil {
			return err
		}
	}
	proxy, err := os.ReadFile(filepath.Join(root, "deploy", ProxyFile))
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, ProxyFile), proxy, 0o644)); err != nil {
		return err
	}
	build := []string{"build", "-buildvcs=false", "-o", dir + "/"}
	if _, err := goCommand(ctx, root, append(build, "./cmd/"+Command)...); err != nil {
		return err
	}
	if _, err := goCommand(ctx, src, "mod", "edit", "-module", "example.com/workload",
		"-require", productModule+"@v0.0.0", "-replace", productModule+"="+root); err != nil {
		return err
	}
	_, err = goCommand(ctx, src, slices.AppendSeq(build, maps.Keys(packages))...)
	return err
}

// moduleFiles returns package synth and the product's requirements, which are
// then all at hand, so that compiling needs no network.
func moduleFiles(root string) (map[string][]byte, error) {
	sources := map[string]string{"go.mod": filepath.Join(root, "go.mod"), "go.sum": filepath.Join(root, "go.sum")}
	synth := filepath.Join(root, "internal", "trial", "synth")
	entries, err := os.ReadDir(synth)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if name := e.Name(); strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
			sources["synth/"+name] = filepath.Join(synth, name)
		}
	}
	files := map[string][]byte{}
	for name, path := range sources {
		if files[name], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// productRoot finds the source that this trial was compiled from, or failing
// that, the Placewell that the current directory's module uses.
func productRoot(ctx context.Context) (root string, err error) {
	_, file, _, _ := runtime.Caller(0)
	for _, dir := range []string{filepath.Dir(file), "."} {
		if root, err = goCommand(ctx, dir, "list", "-m", "-f", "{{.Dir}}", productModule); err == nil {
			return root, nil
		}
	}
	return "", fmt.Errorf("the trial needs Go and Placewell's source; run it inside a checkout: %w", err)
}

func goCommand(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	var stderr strings.Builder
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), "GOWORK=off"), &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}
