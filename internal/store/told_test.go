package store_test

import (
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/hostmem"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

// keepMarks has the hosts of some servers run on through their later restarts.
func keepMarks(t *testing.T, servers []*server) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has /dev/shm")
	}
	for _, s := range servers {
		s.config.KeepMark = true
		t.Cleanup(func() { must.Pass(t, s.reboot()) })
	}
}

// reboot empties the memory of a stopped server's host.
func (s *server) reboot() error {
	seat := path.Join("/", s.config.Credential.Cluster(), s.config.Address)
	return errors.Join(hostmem.Forget(seat), hostmem.Forget(s.config.Dir))
}

func rebootAt(servers []*server, dir string) error {
	return servers[slices.IndexFunc(servers, func(s *server) bool { return s.config.Dir == dir })].reboot()
}

func copyDisk(dir string) error { return os.CopyFS(dir+".old", os.DirFS(dir)) }

// swapDisk exchanges a disk with its copy.
func swapDisk(dir string) error {
	return errors.Join(os.Rename(dir, dir+".new"), os.Rename(dir+".old", dir), os.Rename(dir+".new", dir+".old"))
}

// addShardOnRunningHosts returns a shard whose disks have been copied, and all that its managers will ever know of it.
func (c *cluster) addShardOnRunningHosts(count int) (servers []*server, seen kv.Mark) {
	servers = c.addRemindedShard(count, "")
	keepMarks(c.t, servers)
	seen = c.shownMark()
	restartTogether(servers, copyDisk)
	c.remind(seen, servers...)
	return servers, seen
}

func TestOldDisksDoNotServeOnHostsThatRanOn(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count, " servers"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			servers, seen := c.addShardOnRunningHosts(count)
			c.confirmAndFallSilent()
			for range 2 { // A second start on the old disks must not have forgotten the commit.
				restartTogether(servers, swapDisk)
				c.remind(seen, servers...)
				must.Pass(t, c.readConfirmed())
				if !c.stopped(0) {
					t.Fatal("the shard serves from its old disks")
				}
				restartTogether(servers, swapDisk)
				c.remind(seen, servers...)
				must.Pass(t, c.readConfirmed())
				if c.stopped(0) {
					t.Fatal("the shard has stopped on its latest disks")
				}
			}
		})
	}
}

func TestOldDisksDoNotServeAtAnotherPath(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers, seen := c.addShardOnRunningHosts(1)
	c.confirmAndFallSilent()
	only, latest := servers[0], servers[0].config.Dir
	for _, dir := range []string{latest + ".old", latest} {
		only.stop()
		only.config.Dir = dir
		only.start()
		c.remind(seen, only)
		must.Pass(t, c.readConfirmed())
		if stopped := c.stopped(0); stopped != (dir != latest) {
			t.Fatalf("in %s, stopped is %t", dir, stopped)
		}
	}
	must.Pass(t, hostmem.Forget(latest+".old"))
}

// Chance decides who leads on equal disks, so each server takes a turn as the only one whose host has not rebooted.
func TestOneHostThatToldOfACommitStopsOldDisks(t *testing.T) {
	t.Parallel()
	for kept := range 3 {
		t.Run(fmt.Sprint("server ", kept), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			servers, seen := c.addShardOnRunningHosts(3)
			witness := servers[kept]
			for leader := c.serving(servers); leader != witness; leader = c.serving(servers) {
				_ = c.manager.HandOver(t.Context(), leader.config.Address, witness.config.Address) // It refuses until the witness has caught up.
			}
			c.confirmAndFallSilent()
			restartTogether(servers, func(dir string) error {
				if dir == witness.config.Dir {
					return swapDisk(dir)
				}
				return errors.Join(swapDisk(dir), rebootAt(servers, dir))
			})
			c.remind(seen, servers...)
			must.Pass(t, c.readConfirmed())
			c.resume(0)
			c.awaitService()
		})
	}
}

func TestAFollowerKeepsTheCommitOfAReceiptThatItSends(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addRemindedShard(3, "")
	c.busyStore()
	awaitRelays(t, servers)
	before := c.shownMark()
	told := must.Have(c.manager.Recall(t.Context(), awaitRelays(t, servers).config.Address))(t).Told.Commits
	if len(told) != 1 || told[0].Shard != c.shards.ID(0) || !told[0].After(before) {
		t.Fatalf("the follower has kept %+v, and has answered writes after %+v", told, before)
	}
}

func TestAnOldDatabaseDoesNotServeBesideAnOldDirectoryOnAHostThatRanOn(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	servers := c.addRemindedShard(1, database.URL(database.Address))
	keepMarks(t, servers)
	seen := c.shownMark()
	restartTogether(servers, copyDisk)
	older := copyOf(t, database)
	c.remind(seen, servers...)
	c.confirmAndFallSilent()
	servers[0].stop()
	must.Pass(t, swapDisk(servers[0].config.Dir))
	servers[0].restartOn(older)
	c.remind(seen, servers...)
	must.Pass(t, c.readConfirmed())
}

// Managers that have gone back with the shard number their next generation above its floor.
func TestAStopRaisesTheFloorToTheGenerationOfItsWitness(t *testing.T) {
	t.Parallel()
	const later = 7
	c := newCluster(t)
	servers, seen := c.addShardOnRunningHosts(1)
	c.generations.Store(later - 1)
	must.Pass(t, c.beginGeneration(t.Context()))
	writer := c.client(pki.Process)
	must.Have(writer.Get(t.Context(), anyKey))(t)
	writer.Close()
	restartTogether(servers, swapDisk)
	c.remind(seen, servers...)
	must.Eventually(t, "the shard has stopped", func() bool { return c.stopped(0) })
	if floor := c.manager.Inspect(t.Context(), c.shards.Shards[0]).Settings.Floor; floor != later {
		t.Fatalf("the floor is %d, want %d", floor, later)
	}
}

// Every member that is left holds just what it would after a power cut at the time of the copies.
func TestOldDisksOnRebootedHostsWhoseWitnessesHaveDied(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers, seen := c.addShardOnRunningHosts(3)
	c.confirmAndFallSilent()
	restartTogether(servers, func(dir string) error { return errors.Join(swapDisk(dir), rebootAt(servers, dir)) })
	c.remind(seen, servers...)
	knownbug.Expect(t, "old-disks-with-no-witness", c.readConfirmed())
}
