package system

import (
	"bytes"
	"context"
	_ "embed" // for the template
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"text/template"

	"github.com/placewell/placewell/bench/groups"
	"github.com/placewell/placewell/bench/peer"
)

const (
	benchModule = "github.com/placewell/placewell/bench"
	// weaverModule lies below benchModule, so that it may import the trial's packages.
	weaverModule = benchModule + "/generated"
	// weaverReplicas is how many processes "weaver multi" gives each group.
	weaverReplicas = 2
)

//go:embed weaver.go.tmpl
var weaverText string

var weaverTemplate = template.Must(template.New("weaver").Parse(weaverText))

// Weaver is "weaver multi" with the best legal groups, without TLS or tracing.
// Each route has a listener in its entry component, and clients go straight to
// the right one: through Weaver's proxy or, if direct, to the replicas behind it.
func Weaver(direct bool) Starter {
	return func(ctx context.Context, s *System) error {
		tool, err := s.host.build(ctx, ".", "github.com/ServiceWeaver/weaver/cmd/weaver")
		if err != nil {
			return err
		}
		if err := s.compileForWeaver(ctx, tool); err != nil {
			return err
		}
		layout := groups.Best(s.Workload)
		s.Layout = fmt.Sprintf("%d groups, %.2f remote calls a request", len(layout.Groups), layout.RemoteCalls)
		if err := os.WriteFile(s.path("weaver.toml"), s.weaverConfig(layout), 0o600); err != nil {
			return err
		}
		s.env = append(s.env, "XDG_DATA_HOME="+s.dir)
		if err := s.spawn(tool, "multi", "deploy", s.path("weaver.toml")); err != nil {
			return err
		}
		for i := range s.Gateways {
			replica := regexp.MustCompile(fmt.Sprintf(`route %d replica (\S+);`, i))
			if err := s.await(ctx, func() bool { return len(replica.FindAllString(s.log(), -1)) == weaverReplicas }); err != nil {
				return err
			}
			if !direct {
				s.Gateways[i] = []string{"http://" + peer.Address(s.ip, i)}
				continue
			}
			for _, said := range replica.FindAllStringSubmatch(s.log(), -1) {
				s.Gateways[i] = append(s.Gateways[i], "http://"+said[1])
			}
		}
		return nil
	}
}

// compileForWeaver writes the program in a module with the bench module's requirements.
func (s *System) compileForWeaver(ctx context.Context, tool string) error {
	var source bytes.Buffer
	if err := weaverTemplate.Execute(&source, s.Workload); err != nil {
		return err
	}
	if err := os.WriteFile(s.path("main.go"), source.Bytes(), 0o600); err != nil {
		return err
	}
	bench := s.host.Source
	for _, command := range [][]string{
		{"cp", filepath.Join(bench, "go.mod"), filepath.Join(bench, "go.sum"), "."},
		{
			"go", "mod", "edit", "-module", weaverModule, "-require", benchModule + "@v0.0.0",
			"-replace", benchModule + "=" + bench, "-replace", filepath.Dir(benchModule) + "=" + filepath.Dir(bench),
		},
		{"env", "GODEBUG=gotypesalias=0", tool, "generate", "."},
		{"go", "build", "-buildvcs=false", "-o", "program", "."},
	} {
		if _, err := run(ctx, s.dir, command...); err != nil {
			return err
		}
	}
	return nil
}

func (s *System) weaverConfig(layout groups.Layout) []byte {
	config := fmt.Appendf(nil, "[serviceweaver]\nbinary = %q\nenv = [%q]\ncolocate = [\n", s.path("program"), s.host.peerProcs())
	for i, group := range layout.Groups {
		var components []string
		if i == 0 {
			components = append(components, `"github.com/ServiceWeaver/weaver/Main"`)
		}
		for _, module := range group {
			for _, m := range module.Methods {
				components = append(components, fmt.Sprintf(`"%s/M%d"`, weaverModule, m.Index))
			}
		}
		config = fmt.Appendf(config, "[%s],\n", strings.Join(components, ", "))
	}
	config = append(config, "]\n[multi]\n"...)
	for i := range s.Workload.Routes {
		config = fmt.Appendf(config, "listeners.route%d = {address = %q}\n", i, peer.Address(s.ip, i))
	}
	return config
}
