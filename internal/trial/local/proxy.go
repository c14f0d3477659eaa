package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/trial/synth"
)

// A Proxy is HAProxy with the shipped file, and `placewell haproxy` beside it.
type Proxy struct {
	server, follower *Member
}

// StartProxy runs the program haproxy at an address, with its own copy of the shipped file. The cluster's Dir must hold viewer.json.
func (c *Cluster) StartProxy(haproxy, shipped, address string) (*Proxy, error) {
	text, err := os.ReadFile(shipped)
	if err != nil {
		return nil, err
	}
	// Both run in the cluster's directory, whose path may be too long for a socket's.
	rules, _, _ := strings.Cut(string(text), "    server gateway1")
	rules = strings.NewReplacer("user haproxy\n", "\n", "group haproxy\n", "\n",
		"/run/haproxy-10.0.0.100:80", "unix@haproxy", "10.0.0.100:80", address).Replace(rules)
	if err := os.WriteFile(filepath.Join(c.Dir, "haproxy.cfg"), []byte(rules), 0o600); err != nil {
		return nil, err
	}
	member := func(name, binary string, args ...string) *Member {
		return &Member{Name: name, Log: filepath.Join(c.Dir, "logs", name+".log"), binary: binary, args: args, workDir: c.Dir}
	}
	p := &Proxy{
		server:   member("haproxy", haproxy, "-W", "-db", "-S", "unix@master.sock", "-f", "haproxy.cfg"),
		follower: member("placewell-haproxy", c.binary, "haproxy", "haproxy.cfg", "--socket", "master.sock", "--credential", "viewer.json"),
	}
	if err := errors.Join(p.server.Start(), p.follower.Start()); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// AwaitPlan returns once the proxy follows the plan, and that many gateways pass its checks.
func (p *Proxy) AwaitPlan(ctx context.Context, gateways int) error {
	for {
		log, err := os.ReadFile(p.follower.Log)
		if err := errors.Join(err, p.Err()); err != nil {
			return err
		}
		last := lastLines(log, 1)
		if strings.Contains(last, fmt.Sprintf("follows the plan, with %d of", gateways)) {
			return nil
		}
		if synth.Sleep(ctx, 100*time.Millisecond) != nil {
			return fmt.Errorf("%w; the proxy last said: %s", context.Cause(ctx), last)
		}
	}
}

// Err is not nil if either program has exited by itself.
func (p *Proxy) Err() error { return errors.Join(p.server.Err(), p.follower.Err()) }

// CPU is the time that both programs have used.
func (p *Proxy) CPU() time.Duration {
	if p.server.PID() == 0 || p.follower.PID() == 0 {
		return 0
	}
	return TreeCPU(p.server.PID(), p.follower.PID())
}

// Close ends both.
func (p *Proxy) Close() {
	p.follower.Crash()
	p.server.Crash()
}
