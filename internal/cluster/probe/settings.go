package probe

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A binary with the library of v0.5.0 does not list its settings, but it names each one that
// it rejects. A node runs it for the manager, since a manager runs none of the user's code.

const service = "probe"

var opKnown = rpc.Op[Question, []string](1)

// A Question asks which of the settings that only Other gives are known to a binary.
type Question struct {
	// Binary is its hash, and Source a manager that has it.
	Binary, Source string
	// Own is a file of settings that it has accepted.
	Own, Other []byte
}

// Unsure returns the settings that q asks about, as MODULE.SETTING.
func (q Question) Unsure() []string {
	_, added := q.merged()
	return added
}

// merged returns the settings of Own, with those that only Other gives.
func (q Question) merged() (modules map[string]map[string]any, added []string) {
	modules, other := map[string]map[string]any{}, map[string]map[string]any{}
	_ = toml.Unmarshal(textfile.Decode(q.Own), &modules) // A program has accepted each file.
	_ = toml.Unmarshal(textfile.Decode(q.Other), &other)
	for module, table := range other {
		given := slices.Collect(maps.Keys(modules[module]))
		for name, value := range table {
			if slices.ContainsFunc(given, func(own string) bool { return strings.EqualFold(own, name) }) {
				continue
			}
			if modules[module] == nil {
				modules[module] = map[string]any{}
			}
			modules[module][name], added = value, append(added, module+"."+name)
		}
	}
	slices.Sort(added)
	return modules, added
}

// Ask has the node at address answer q.
func Ask(ctx context.Context, dialer *rpc.Dialer, address string, q Question) (known []string, err error) {
	conn, err := dialer.Dial(ctx, address, rpc.Target{Role: pki.Node, Service: service})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return opKnown.Call(ctx, conn, q)
}

// Serve answers the managers' questions.
func Serve(server *rpc.Server, blobs *blob.Store, dialer *rpc.Dialer) {
	mux := rpc.NewMux()
	opKnown.Handle(mux, func(ctx context.Context, q Question) ([]string, error) {
		if err := blobs.Fetch(ctx, dialer, pki.Manager, q.Binary, []string{q.Source}); err != nil {
			return nil, err
		}
		binary, err := blobs.Path(q.Binary)
		if err != nil {
			return nil, err
		}
		return q.answer(ctx, binary)
	})
	server.Handle(service, []pki.Role{pki.Manager}, mux.Accept)
}

// noModule is no module's name. A binary that rejects it has looked at every setting.
const noModule = "?"

func (q Question) answer(ctx context.Context, binary string) (known []string, err error) {
	modules, added := q.merged()
	modules[noModule] = map[string]any{"probe": true}
	text, err := toml.Marshal(modules)
	if err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "placewell-probe-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	config := filepath.Join(scratch, "settings.toml")
	if err := os.WriteFile(config, text, 0o600); err != nil {
		return nil, err
	}
	_, complaint := Describe(ctx, binary, config)
	rejected := rejectedIn(fmt.Sprint(complaint))
	if !rejected[noModule] {
		return nil, errors.New("the binary did not get as far as its settings") // What it said may quote them.
	}
	return slices.DeleteFunc(added, func(name string) bool {
		module, _, _ := strings.Cut(name, ".")
		return rejected[module] || rejected[name]
	}), nil
}

var complaints = regexp.MustCompile(`(settings of module|no setting is named|no module is named) ("(?:[^"\\]|\\.)*")(: it takes none)?`)

// rejectedIn returns the modules and the settings that an error of v0.5.0 names as unknown.
func rejectedIn(text string) map[string]bool {
	rejected, module := map[string]bool{}, ""
	for _, match := range complaints.FindAllStringSubmatch(text, -1) {
		name, _ := strconv.Unquote(match[2])
		switch match[1] {
		case "settings of module":
			module, rejected[name] = name, match[3] != ""
		case "no setting is named":
			outermost, _, _ := strings.Cut(name, ".")
			rejected[module+"."+name], rejected[module+"."+outermost] = true, true
		default:
			rejected[name] = true
		}
	}
	return rejected
}
