package houserules

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	root   = "../../.."
	module = "github.com/placewell/placewell"
)

// source is a file that was written by hand. Its path starts at the root.
type source struct {
	*ast.File
	path  string
	lines int
}

func (s source) isTest() bool { return strings.HasSuffix(s.path, "_test.go") }

// imports returns what the file imports, without the module's prefix.
func (s source) imports() (paths []string) {
	for _, spec := range s.Imports {
		path, _ := strconv.Unquote(spec.Path.Value) // the parser has checked it
		paths = append(paths, strings.TrimPrefix(path, module+"/"))
	}
	return paths
}

// sources parses the files in or under each of dirs, which must all have some.
func sources(t *testing.T, dirs ...string) (all []source) {
	t.Helper()
	files := token.NewFileSet()
	for _, dir := range dirs {
		before := len(all)
		err := filepath.WalkDir(filepath.Join(root, dir), func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), "."):
				return fs.SkipDir
			case filepath.Ext(path) != ".go":
				return nil
			}
			file, err := parser.ParseFile(files, path, nil, parser.ParseComments|parser.SkipObjectResolution)
			if err == nil && !ast.IsGenerated(file) {
				all = append(all, source{file, strings.TrimPrefix(path, root+"/"), files.File(file.Pos()).LineCount()})
			}
			return err
		})
		if err != nil || len(all) == before {
			t.Fatalf("found no sources in %s: %v", dir, err)
		}
	}
	return all
}

// within reports whether path is one of trees, or under it.
func within(path string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return path == tree || strings.HasPrefix(path, tree+"/") })
}

func TestAUsersBinaryLinksNoServer(t *testing.T) {
	sources(t, ".") // the test cache sees what this process reads, and not what go list does
	list := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}",
		".", "./state/...", "./client", "./placewelltest")
	list.Dir, list.Stderr = root, t.Output()
	out, err := list.Output()
	linked := strings.Fields(string(out))
	if err != nil || !slices.Contains(linked, module+"/internal/agent") {
		t.Fatalf("go list gave %v, %v", linked, err)
	}
	inMemory := []string{"store/kv", "store/memory", "store/shard", "store/engine", "store/walk", "store/queue", "store/scratch"}
	libraries := regexp.MustCompile(`raft|pebble|pgx|prometheus|opentelemetry`)
	for _, path := range linked {
		own, ours := strings.CutPrefix(path, module+"/internal/")
		if libraries.MatchString(path) || ours && !slices.Contains(inMemory, own) && within(own,
			"manager", "replica", "store", "node", "trial", "base/metrics", "cluster/blob", "cluster/enrol") {
			t.Errorf("a user's binary links %s", path)
		}
	}
}

func TestAFolderImportsOnlyThoseBelowIt(t *testing.T) {
	layers := []string{"trial", "base", "transport", "replica", "store", "cluster", "route", "gateway", "agent", "manager", "node", "testing"}
	layer := func(path string) int {
		return slices.IndexFunc(layers, func(name string) bool { return within(path, "internal/"+name) })
	}
	for _, s := range sources(t, "internal") {
		if layer(s.path) < 0 {
			t.Errorf("%s is in no layer", s.path)
		}
		for _, path := range s.imports() {
			if !s.isTest() && layer(path) > layer(s.path) {
				t.Errorf("%s imports %s, which is above it", s.path, path)
			}
		}
	}
}

// Decisions are handed the time and any random source, so that a seed replays a run.
func TestDecisionsArePure(t *testing.T) {
	// These files join a pure package to the world, and decide nothing.
	edges := []string{
		"internal/gateway/ledger/ledger.go", "internal/gateway/ledger/process.go", "internal/gateway/ledger/commit.go",
		"internal/cluster/lease/op.go", "internal/manager/planner/simulate/generate",
	}
	impure := regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|clock\.(Now|Before)|` +
		`rand\.(Int|Uint|Float|N|Norm|Exp|Perm|Shuffle|Read|Text)(\d+)?(N|Float64)?)$`)
	for _, s := range sources(t, "internal/cluster/schema", "internal/gateway/ledger", "internal/gateway/overload", "internal/cluster/lease",
		"internal/manager/rollout", "internal/manager/planner", "internal/replica/consensus", "internal/manager/judge", "internal/manager/leads", "internal/manager/replace",
		"internal/manager/heal") {
		if s.isTest() || within(s.path, edges...) {
			continue
		}
		for _, path := range s.imports() {
			if within(path, "net", "os", "syscall", "golang.org/x/sys", "internal/transport/rpc", "internal/base/sleep") {
				t.Errorf("%s imports %s", s.path, path)
			}
		}
		for node := range ast.Preorder(s.File) {
			if selector, ok := node.(*ast.SelectorExpr); ok {
				if from, ok := selector.X.(*ast.Ident); ok && impure.MatchString(from.Name+"."+selector.Sel.Name) {
					t.Errorf("%s uses %s.%s", s.path, from.Name, selector.Sel.Name)
				}
			}
		}
	}
}

// A checker that shared code with the product could share its mistakes.
func TestTheTrialStaysOutside(t *testing.T) {
	for _, s := range sources(t, "cmd/trial", "internal/trial") {
		for _, path := range s.imports() {
			if !s.isTest() && within(path, "internal") && !within(path, "internal/trial") {
				t.Errorf("%s imports %s", s.path, path)
			}
		}
	}
}

func TestFilesAreShort(t *testing.T) {
	const longest = 400
	for _, s := range sources(t, ".") {
		if s.lines > longest {
			t.Errorf("%s has %d lines, over the limit of %d", s.path, s.lines, longest)
		}
	}
}

// Under the race detector, a bubble that has several threads can crash it.
func TestEveryBubbleIsMadeByPackageBubble(t *testing.T) {
	for _, s := range sources(t, ".") {
		for node := range ast.Preorder(s.File) {
			if selector, ok := node.(*ast.SelectorExpr); ok && selector.Sel.Name == "Test" && !within(s.path, "internal/testing/bubble") {
				if from, ok := selector.X.(*ast.Ident); ok && from.Name == "synctest" {
					t.Errorf("%s calls synctest.Test; call bubble.Test", s.path)
				}
			}
		}
	}
}
