package manager_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/probe"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// addProber adds a machine that answers questions about binaries, as a real node does.
func (c *cluster) addProber() {
	dialer, listener := c.dialer(pki.Node), c.listen(c.freeAddress())
	server := &rpc.Server{Credential: dialer.Credential}
	probe.Serve(server, must(blob.Open(c.TempDir()))(c.T), dialer)
	go func() { _ = server.Serve(listener) }()
	c.Cleanup(func() { server.Close() })
	p := newPuppet("prober", c.memory)
	p.machine.Address = listener.Addr().String()
	c.start(func(ctx context.Context) { p.run(ctx, c.nodeDialer, c.addresses) })
	c.eventually("the machine joins", func() bool { return len(c.status().Machines) == 2 })
}

// acceptUnless is a line of a script. It accepts a file of settings that lacks some text.
func acceptUnless(text string) string {
	return "grep -q " + text + " $" + control.ConfigEnv + " || { echo '{}' >&3; exit; }\n"
}

func TestADryRunShowsTheEarlierBinaryItsSettings(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		dryRun := func(d admin.Deploy) error {
			d.DryRun = true
			_, err := c.Rollback(t.Context(), d, nil)
			return err
		}
		limited := func(config string) admin.Deploy {
			d := build(1, config)
			d.Release.Program.Settings = []string{"m.limit"}
			return d
		}
		c.deploy("#!/bin/sh\n"+acceptUnless("soon")+"echo 'limit must be a number'\nexit 1\n", limited("m.limit = 5"))
		c.deploy("#!/bin/sh\n"+acceptUnless("never"), limited("m.limit = 'later'"))
		c.deploy("b3", limited("m.limit = 'soon'"))
		c.puppets[0].stop()
		c.eventually("no node can be asked", func() bool { return strings.Contains(fmt.Sprint(dryRun(admin.Deploy{})), "no node is up") })
		c.addProber()
		c.equal(dryRun(admin.Deploy{}), nil)
		c.mentions(dryRun(admin.Deploy{To: 1}), "limit must be a number")
		c.equal(dryRun(admin.Deploy{To: 1, WithSettings: true}), nil)
	})
}
