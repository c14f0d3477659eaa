package manager_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/testing/released"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestWhatAReleaseStoredOpensWhole(t *testing.T) {
	write := func(t *testing.T) (dir, addresses string) {
		dir = t.TempDir() // outlasts the simulation's own directories
		simulate(t, func(t *testing.T) { addresses = writeManager(t, dir) })
		return dir, addresses
	}
	released.Test(t, write, func(t *testing.T, dir, addresses string) {
		simulate(t, func(t *testing.T) { checkManager(t, dir, addresses) })
	})
}

// authorityFile keeps the key of the settings with a directory. Up to v0.6.0 they needed none.
const authorityFile = "authority.pem"

// writeManager leaves one rollout in Pebble's files, and one only in the log.
func writeManager(t *testing.T, dir string) (addresses string) {
	c := newCluster(t, 1, shortLease)
	address := c.addresses[0]
	c.dirs[address] = dir
	c.startManager(address)
	c.ok(c.Bootstrap(t.Context()))
	c.join(2)
	shard := c.startShard()
	c.ok(c.AddShard(t.Context(), shard))
	c.deploy("b1", build(3, "one"))
	for range 5 { // each start begins a log file, and a long log is flushed
		c.stops[address]()
		c.startManager(address)
		c.status()
	}
	c.eventually("the log is trimmed", func() bool { return len(must(filepath.Glob(c.dirs[address]+"/log/log/0*"))(t)) < 5 })
	c.deploy("b2", build(3, "two"))
	must(c.KeepApart(t.Context(), "m0", "m1", true))(t)
	c.stops[address]()
	c.ok(os.WriteFile(filepath.Join(c.dirs[address], authorityFile), c.authority.Encode(), 0o600))
	return address + " " + shard[0]
}

func checkManager(t *testing.T, dir, addresses string) {
	c := newCluster(t, 1, shortLease)
	address, shard, _ := strings.Cut(addresses, " ")
	c.addresses[0], c.dirs[address] = address, dir
	if encoded, err := os.ReadFile(filepath.Join(dir, authorityFile)); err == nil {
		c.former = must(pki.DecodeAuthority(encoded))(t)
	}
	c.startManager(address)
	for _, settings := range []string{"one", "two"} {
		const shortBytes = "\x43" // CBOR's head for three bytes
		c.eventually("no file has the settings in the clear", func() bool { return filesWith(dir, shortBytes+settings) == nil })
	}
	c.startManager(c.stopLeader())
	history := must(c.History(t.Context()))(t)
	c.equal(len(history), 2)
	for i, r := range history {
		c.equal([]any{r.Version, r.State}, []any{i + 1, admin.Done})
	}
	c.equal(c.status().Controls.Apart, [][2]string{{"m0", "m1"}})
	c.equal(must(c.Stores(t.Context()))(t).Shards, [][]string{{shard}})
	c.ok(c.Backup(t.Context(), io.Discard)) // it needs every binary
	c.join(2)
	c.allAdmit(2)
	c.eventually("the nodes run the stored release", func() (running bool) {
		p := c.puppets[0]
		p.with(func() { running = p.orders.Find(2).Release != nil && string(p.orders.Find(2).Release.Config) == "two" })
		return running
	})
	if strings.HasSuffix(t.Name(), "24081e0.zip") || strings.HasSuffix(t.Name(), "a65e469.zip") {
		checkUnboundKeysAreAwaited(c)
	}
}
