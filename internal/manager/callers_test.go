package manager_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestAChangeOfCallerHeaderWaitsForTheKeysOfEarlierGateways(t *testing.T) {
	for name, headers := range map[string][2]string{"added": {"", "X-Tenant"}, "removed": {"X-Tenant", ""}} {
		t.Run(name, func(t *testing.T) {
			c := startUpgraded(t)
			before, after := build(2, ""), build(2, "")
			before.Release.Program.CallerHeader, after.Release.Program.CallerHeader = headers[0], headers[1]
			c.deploy("before", before)

			after.DryRun, after.AllowBreaking = true, true
			refused := func(why string) bool {
				_, err := c.Deploy(t.Context(), c.binary("after"), after, nil)
				return err != nil && strings.Contains(err.Error(), why)
			}
			c.equal(refused(""), false)
			c.release = release.Previous
			old := c.addPuppet("old")
			c.eventually("its keys bar a change", func() bool { return refused("expires in 12h") })
			old.stop()
			c.stops[c.addresses[0]]()
			c.startManager(c.addresses[0])
			c.eventually("the next leader knows of them", func() bool { return refused("expires in 12h") })
			after.DryRun = false
			c.equal(refused("expires in 12h"), true)

			for _, p := range c.puppets {
				p.stop()
			}
			c.stops[c.addresses[0]]()
			c.startManager(c.addresses[0])
			c.eventually("a leader without nodes does not guess how long keys last", func() bool { return refused("--keep-keys") })
		})
	}
}

func TestAnEarlierGatewayCannotJoinOnceCallerHeaderHasChanged(t *testing.T) {
	c := startUpgraded(t)
	scoped := build(2, "")
	scoped.Release.Program.CallerHeader = "X-Tenant"
	c.deploy("plain", build(2, ""))
	c.equal(c.deploy("scoped", scoped).Version, 2)
	if err := joinAsPrevious(t, c); err == nil || !strings.Contains(err.Error(), "CallerHeader") {
		t.Errorf("it joined with %v", err)
	}
}

func joinAsPrevious(t *testing.T, c *cluster) error {
	conn := must(c.nodeDialer.Dial(t.Context(), c.addresses[0], rpc.Target{Role: pki.Manager, Service: control.FleetService}))(t)
	defer conn.Close()
	old := control.Status{Machine: control.Machine{Name: "old", Incarnation: 1, Release: release.Previous}}
	_, err := control.TellStatus.Call(t.Context(), conn, old)
	return err
}

func TestARejectedChangeOfCallerHeaderBarsNoNode(t *testing.T) {
	c := startUpgraded(t)
	plain, scoped := build(2, ""), build(2, "")
	scoped.Release.Program.CallerHeader = "X-Tenant"
	plain.Release.Program.Tables = []schema.Table{{Name: "t", Forms: []schema.Form{{ID: 1}}, Writable: 1}}
	scoped.Release.Program.Tables = []schema.Table{{Name: "t", Forms: []schema.Form{{ID: 2}}, Writable: 1}}
	c.deploy("plain", plain)
	if _, err := c.Deploy(t.Context(), c.binary("scoped"), scoped, nil); err == nil {
		t.Fatal("the deploy was accepted")
	}
	c.ok(joinAsPrevious(t, c))
}

// unboundKeysLeft returns how long a change of CallerHeader must wait.
func unboundKeysLeft(c *cluster) (left time.Duration) {
	scoped := build(2, "")
	scoped.Release.Program.CallerHeader, scoped.DryRun = "X-Tenant", true
	c.eventually("a change must wait", func() bool {
		_, err := c.Deploy(c.Context(), c.binary("scoped"), scoped, nil)
		_, rest, _ := strings.Cut(fmt.Sprint(err), "expires in ")
		wait, _, _ := strings.Cut(rest, ",")
		left, err = time.ParseDuration(wait)
		return err == nil
	})
	return left
}

func TestOnlyABackupFromTheMiddleOfTheUpgradeRestartsTheWaitForEarlierKeys(t *testing.T) {
	c := startUpgraded(t)
	c.deploy("plain", build(2, ""))
	c.release = release.Previous
	old := c.addPuppet("old")
	// The wait is told in whole seconds, so a restart shows only once a few have passed.
	restartsWait := func(afterBackup func()) bool {
		began, first := time.Now(), unboundKeysLeft(c)
		c.eventually("the wait shortens", func() bool { return unboundKeysLeft(c) <= first-4*time.Second })
		restore := c.backUp()
		afterBackup()
		restore(false)
		left := unboundKeysLeft(c)
		return time.Since(began)+left >= first+2*time.Second
	}
	if !restartsWait(old.stop) {
		t.Fatal("the restored managers overlook the keys that were stored after their backup")
	}
	c.release = release.Current
	c.addPuppet("old")
	c.eventually("a later backup leaves the wait as it is", func() bool { return !restartsWait(func() {}) })
}

func TestRestoredManagersKnowOfALaterChangeOfCallerHeader(t *testing.T) {
	c := startUpgraded(t)
	scoped := build(2, "")
	scoped.Release.Program.CallerHeader = "X-Tenant"
	c.deploy("plain", build(2, ""))
	restore := c.backUp()
	untilAccepted, accepted := context.WithCancel(t.Context())
	defer accepted()
	_, _ = c.Deploy(untilAccepted, c.binary("scoped"), scoped, func(admin.Rollout) { accepted() })
	c.eventually("the change serves", func() bool { return c.status().Serving == 2 })
	restore(false)
	c.eventually("the restored build serves", func() bool { return c.status().Serving > 2 })
	var wrong error
	if joinAsPrevious(t, c) == nil {
		wrong = errors.New("a node joined that would run the keys of the lost version again")
	}
	knownbug.Expect(t, "restore-and-caller-header", wrong)
}
