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
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Only a binary can judge the values of its settings. One with the library of v0.5.0 does not even list their
// names, but it names each that it rejects. A node runs it for the manager, since a manager runs none of the user's code.

const service = "probe"

// The questions that a node answers.
const (
	// Known returns those of the settings that the binary knows.
	Known = rpc.Op[Question, []string](1)
	// Accepts fails with the binary's own complaint, unless it accepts Other as its whole file.
	Accepts = rpc.Op[Question, control.None](2)
)

// A Question asks what a binary makes of the settings that two files give.
type Question struct {
	// Binary is its hash, and Source a manager that has it.
	Binary, Source string
	// Own is a file of settings that it has accepted.
	Own, Other []byte
	// Serving is set if Other is the earlier file, whose values are restored where the binary does not know them.
	Serving bool
}

// Unsure returns the settings that q asks about, as MODULE.SETTING or longer paths.
func (q Question) Unsure() []string {
	own := pathsOf(decode(q.Own))
	return slices.DeleteFunc(pathsOf(decode(q.Other)), func(path string) bool { return slices.Contains(own, path) })
}

func decode(text []byte) (modules map[string]any) {
	_ = toml.Unmarshal(textfile.Decode(text), &modules) // A program has accepted each file.
	return modules
}

// pathsOf returns the path of each setting that holds no other, in order and in lower case. A list's items share its path.
func pathsOf(modules map[string]any) (paths []string) {
	var walk func(path string, value any)
	walk = func(path string, value any) {
		before := len(paths)
		switch value := value.(type) {
		case map[string]any:
			for key, inner := range value {
				walk(path+"."+strings.ToLower(key), inner)
			}
		case []any:
			for _, item := range value {
				walk(path, item)
			}
		}
		if len(paths) == before && strings.Contains(path, ".") {
			paths = append(paths, path)
		}
	}
	for module, table := range modules {
		walk(module, table)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// merge returns own, with what only other gives.
func merge(own, other any) any {
	switch own := own.(type) {
	case nil:
		return other
	case []any:
		more, _ := other.([]any)
		return append(own, more...)
	case map[string]any:
		more, _ := other.(map[string]any)
		for key, value := range more {
			own[key] = merge(own[key], value)
		}
	}
	return own
}

// within reports whether path is outer, or lies below it.
func within(path, outer string) bool { return strings.HasPrefix(path+".", outer+".") }

// Ask has the node at address answer q.
func Ask[A any](ctx context.Context, dialer *rpc.Dialer, address string, op rpc.Op[Question, A], q Question) (answer A, err error) {
	conn, err := dialer.Dial(ctx, address, rpc.Target{Role: pki.Node, Service: service})
	if err != nil {
		return answer, err
	}
	defer conn.Close()
	return op.Call(ctx, conn, q)
}

// Serve answers the managers' questions.
func Serve(server *rpc.Server, blobs *blob.Store, dialer *rpc.Dialer) {
	fetch := func(ctx context.Context, q Question) (string, error) {
		if err := blobs.Fetch(ctx, dialer, pki.Manager, q.Binary, []string{q.Source}); err != nil {
			return "", err
		}
		return blobs.Path(q.Binary)
	}
	mux := rpc.NewMux()
	Known.Handle(mux, func(ctx context.Context, q Question) ([]string, error) {
		binary, err := fetch(ctx, q)
		if err != nil {
			return nil, err
		}
		return q.answer(ctx, binary)
	})
	Accepts.Handle(mux, func(ctx context.Context, q Question) (none control.None, _ error) {
		binary, err := fetch(ctx, q)
		if err != nil {
			return none, err
		}
		return none, show(ctx, binary, q.Other)
	})
	server.Handle(service, []pki.Role{pki.Manager}, mux.Accept)
}

// show runs a binary with a file of settings, and returns why it did not accept them.
func show(ctx context.Context, binary string, text []byte) error {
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

// noModule is no module's name. A binary that rejects it has looked at every setting.
// It is no field's name either, so a module that takes it as a setting takes a map.
const noModule = "?"

func (q Question) answer(ctx context.Context, binary string) (known []string, err error) {
	modules := map[string]any{noModule: map[string]any{"probe": true}}
	merge(merge(modules, decode(q.Own)), decode(q.Other))
	marked := maps.Clone(modules)
	if q.Serving {
		for name, table := range modules {
			marked[name] = merge(map[string]any{noModule: map[string]any{}}, table)
		}
	}
	text, err := toml.Marshal(marked)
	if err != nil {
		return nil, err
	}
	rejected := rejectedIn(fmt.Sprint(show(ctx, binary, text)))
	if !slices.Contains(rejected, noModule) {
		return nil, errors.New("the binary did not get as far as its settings") // What it said may quote them.
	}
	return q.accepted(modules, rejected)
}

// accepted returns the paths that are not rejected. A setting with nothing rejected in it is listed whole.
func (q Question) accepted(modules map[string]any, rejected []string) (known []string, _ error) {
	// Nothing tells such a table from a map's entry, which may have been added or removed on purpose.
	inEntry := func(name string) bool {
		module, _, nested := strings.Cut(name, ".")
		return strings.Count(name, ".") > 2 || nested && !slices.Contains(rejected, module+"."+noModule)
	}
	if q.Serving && slices.ContainsFunc(rejected, inEntry) {
		return nil, errors.New("it does not know a part of a table within a setting")
	}
	for module, table := range modules {
		settings, _ := table.(map[string]any)
		for key, value := range settings {
			known = append(known, unrejected(module, strings.ToLower(key), value, rejected)...)
		}
	}
	slices.Sort(known)
	return slices.Compact(known), nil
}

// unrejected is accepted for one setting. A name with a dot is quoted if it is listed whole, or it would be read as a path.
func unrejected(module, key string, value any, rejected []string) []string {
	setting := module + "." + key
	if slices.ContainsFunc(rejected, func(name string) bool { return within(name, setting) || within(setting, name) }) {
		return slices.DeleteFunc(pathsOf(map[string]any{setting: value}), func(path string) bool {
			return slices.ContainsFunc(rejected, func(name string) bool { return within(path, name) })
		})
	}
	if strings.Contains(key, ".") {
		setting = module + "." + strconv.Quote(key)
	}
	return []string{setting}
}

var complaints = regexp.MustCompile(`(settings of module|no setting is named|no module is named) ("(?:[^"\\]|\\.)*")(: it takes none)?`)

// rejectedIn returns the modules and the settings that an error of v0.5.0 names as unknown.
func rejectedIn(text string) (rejected []string) {
	module := ""
	for _, match := range complaints.FindAllStringSubmatch(text, -1) {
		name, _ := strconv.Unquote(match[2])
		switch {
		case match[1] == "no setting is named":
			rejected = append(rejected, module+"."+strings.ToLower(name))
		case match[1] == "settings of module" && match[3] == "":
			module = name
		default:
			rejected = append(rejected, name)
		}
	}
	return rejected
}
