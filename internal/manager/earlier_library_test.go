package manager_test

import (
	"context"
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/probe"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// addProber adds a machine that answers questions about binaries, as a real node does.
func (c *cluster) addProber() {
	dialer, listener := c.dialer(pki.Node), must(net.Listen("tcp", "127.0.0.1:0"))(c.T)
	server := &rpc.Server{Credential: dialer.Credential}
	probe.Serve(server, must(blob.Open(c.TempDir()))(c.T), dialer)
	go func() { _ = server.Serve(listener) }()
	c.Cleanup(func() { server.Close() })
	p := newPuppet("prober", c.memory)
	p.machine.Release, p.machine.Address = release.Current, listener.Addr().String()
	c.start(func(ctx context.Context) { p.run(ctx, c.nodeDialer, c.addresses) })
	c.eventually("the machine joins", func() bool { return len(c.status().Machines) == 2 })
}

// acceptUnless is a line of a script. It accepts a file of settings that lacks some text.
func acceptUnless(text string) string {
	return "grep -q " + text + " $" + control.ConfigEnv + " || { echo '{}' >&3; exit; }\n"
}

// rejecting returns a binary that complains of one setting as the library of v0.5.0 does.
func rejecting(setting string) string {
	return "#!/bin/sh\n" + acceptUnless(setting) + "echo 'settings of module \"m\": no setting is named \"" + setting + "\"'\necho 'no setting is named \"?\"'\n" +
		"echo 'settings: no module is named \"?\"'\nexit 1\n"
}

func TestARollbackOfAnEarlierLibraryKeepsASettingRemoved(t *testing.T) {
	c := startCluster(t, 1, 1, shortLease)
	c.deploy(rejecting("new"), build(1, "m.revoked = 1\nm.old = 1"))
	c.deploy(rejecting("old"), build(1, "m.fee = 2\nm.new = 1"))
	c.addProber()
	rollback := must(c.Rollback(t.Context(), admin.Deploy{DryRun: true}, func(admin.Rollout) {}))(t)
	c.equal(rollback.Settings, "does not restore m.fee, m.revoked; removes m.new; adds m.old")
}

func TestADryRunShowsTheEarlierBinaryItsSettings(t *testing.T) {
	c := startCluster(t, 1, 1, shortLease)
	dryRun := func(d admin.Deploy) error {
		d.DryRun = true
		_, err := c.Rollback(t.Context(), d, nil)
		return err
	}
	c.deploy("#!/bin/sh\n"+acceptUnless("soon")+"echo 'limit must be a number'\nexit 1\n", build(1, "m.limit = 5"))
	c.deploy("#!/bin/sh\n"+acceptUnless("never"), build(1, "m.limit = 'later'"))
	c.deploy("b3", build(1, "m.limit = 'soon'"))
	c.mentions(dryRun(admin.Deploy{}), "no upgraded node")
	c.addProber()
	c.equal(dryRun(admin.Deploy{}), nil)
	c.mentions(dryRun(admin.Deploy{To: 1}), "limit must be a number")
	c.equal(dryRun(admin.Deploy{To: 1, WithSettings: true}), nil)
}

func TestARollbackDoesNotGuessWhetherASettingWasRemoved(t *testing.T) {
	c := startCluster(t, 1, 1, shortLease)
	c.deploy("b1", build(1, "m.revoked = 1"))
	c.deploy("b2", build(1, ""))
	_, err := c.Rollback(t.Context(), admin.Deploy{}, func(admin.Rollout) {})
	c.mentions(err, "--with-settings")
	must(c.Rollback(t.Context(), admin.Deploy{WithSettings: true}, func(admin.Rollout) {}))(t)
}

func TestAnEarlierLibraryThatCannotSettleIsRefused(t *testing.T) {
	const settling = "calls github.com/placewell/placewell/internal/gateway/ledger.SettleLater"
	c := startCluster(t, 1, 1, shortLease)
	current := build(1, "")
	current.Release.Program.Release = release.Current
	c.deploy("b1", current)
	_, err := c.Deploy(t.Context(), c.binary(settling), build(1, ""), func(admin.Rollout) {})
	c.mentions(err, "Settle would return false")
	c.equal(c.deploy("never settles", build(1, "")).State, admin.Done)
}

func TestRecordsArePackedOnlyWhileNoEarlierLibraryCanMeetThem(t *testing.T) {
	c := startCluster(t, 1, 1, shortLease)
	packs := func(version control.Version) (packs bool) {
		c.allAdmit(version)
		c.puppets[0].with(func() { packs = c.puppets[0].orders.Find(version).Data.Pack })
		return packs
	}
	earlier := build(1, "")
	earlier.Release.Program.Tables = []schema.Table{{Name: "t", Forms: []schema.Form{{ID: 2}, {ID: 1}}, Writable: 2}}
	current := earlier
	current.Release.Program.Release = release.Current
	c.deploy("b1", current)
	c.eventually("records may be packed", func() bool { return packs(1) })

	_, err := c.Deploy(t.Context(), c.binary("b2"), earlier, func(admin.Rollout) {})
	c.mentions(err, "512 KiB")
	earlier.AllowBreaking = true
	c.deploy("b2", earlier)
	c.deploy("b3", current)
	c.equal(packs(3), false)
}
