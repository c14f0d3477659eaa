package hostmem

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

type value [64]uint64

// ownHost gives the test a memory and a boot of its own, and returns the user's folder.
func ownHost(t *testing.T) string {
	formerRoot, formerBoot := root, bootFile
	t.Cleanup(func() { root, bootFile = formerRoot, formerBoot })
	dir, err := os.MkdirTemp(root, "hostmem-test-")
	if err != nil {
		t.Skip("only Linux has /dev/shm:", err)
	}
	t.Cleanup(func() { must.Pass(t, os.RemoveAll(dir)) })
	root = dir
	bootFile = filepath.Join(root, "boot")
	must.Pass(t, os.WriteFile(bootFile, []byte("first"), 0o600))
	return filepath.Join(root, fmt.Sprint("placewell-", os.Geteuid()))
}

// swap stores a number in a cell, and returns the one that it had.
func swap(t *testing.T, dir, name string, n uint64) uint64 {
	t.Helper()
	c := must.Have(Open[value](dir, name))(t)
	former := c.Load()
	c.Store(&value{n})
	must.Pass(t, c.Close())
	return former[0]
}

func TestAValueBelongsToOneDirectoryNameAndBoot(t *testing.T) {
	ownHost(t)
	for _, step := range []struct {
		what, dir, name string
		before          func() error
		want            uint64
	}{
		{"at first", "/a", "x", nil, 0},
		{"later", "/a/", "x", nil, 7},
		{"under another name", "/a", "y", nil, 0},
		{"for another directory", "/b", "x", nil, 0},
		{"once it is forgotten", "/a", "x", func() error { return Forget("/a") }, 0},
		{"once another is forgotten", "/b", "x", nil, 7},
		{"after a reboot", "/b", "x", func() error { return os.WriteFile(bootFile, []byte("second"), 0o600) }, 0},
	} {
		if step.before != nil {
			must.Pass(t, step.before())
		}
		if got := swap(t, step.dir, step.name, 7); got != step.want {
			t.Errorf("%s, the cell has %d", step.what, got)
		}
	}
}

func TestACopyOfTheFileHasNoValue(t *testing.T) {
	for _, putBack := range []string{"cp copy $0", "cp -a copy $0", "dd conv=notrunc if=copy of=$0", "rm $0 && cp -a copy $0", "mv copy $0"} {
		t.Run(putBack, func(t *testing.T) {
			ownHost(t)
			c := must.Have(Open[value]("/a", "x"))(t)
			shell := func(script string) {
				cmd := exec.Command("sh", "-c", script, c.file.Name())
				cmd.Dir = root
				must.Have(cmd.CombinedOutput())(t)
			}
			c.Store(&value{7})
			shell("cp -a $0 copy && sleep 0.02") // Before Linux 6.13, the times of files advance only with the kernel's tick.
			c.Store(&value{8})
			must.Pass(t, c.Close())
			shell(putBack)
			if got := swap(t, "/a", "x", 9); got != 0 {
				t.Errorf("the copy gave the cell %d", got)
			}
			if got := swap(t, "/a", "x", 0); got != 9 {
				t.Errorf("what was stored after that reads as %d", got)
			}
		})
	}
}

func TestACellIsRefusedIfOthersCouldChangeIt(t *testing.T) {
	folder := ownHost(t)
	open := must.Have(Open[value]("/a", "x"))(t)
	defer open.Close()
	if _, err := Open[value]("/a", "x"); err == nil {
		t.Error("a cell was opened twice")
	}
	must.Pass(t, os.Chmod(folder, 0o777))
	if _, err := Open[value]("/b", "x"); err == nil {
		t.Error("a folder that anyone can write was used")
	}
	must.Pass(t, os.Chmod(folder, 0o700))
	must.Pass(t, os.Rename(folder, folder+"-real"))
	must.Pass(t, os.Symlink(folder+"-real", folder))
	if _, err := Open[value]("/b", "x"); err == nil {
		t.Error("a link was followed")
	}
}

// crowd gives a folder too many cells, which were all last used at one time.
func crowd(t *testing.T, folder string, used time.Time) {
	for i := range maxFiles + 10 {
		must.Pass(t, os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), binary.NativeEndian.AppendUint64(nil, uint64(used.UnixNano())), 0o600))
	}
}

func TestACellThatIsBeingMadeIsNotRemoved(t *testing.T) {
	folder := ownHost(t)
	swap(t, "/a", "x", 7)
	crowd(t, folder, time.Now().Add(-time.Hour))
	stages := map[string][]byte{"created": nil, "grown": make([]byte, 64)}
	for name, content := range stages {
		must.Pass(t, os.WriteFile(filepath.Join(folder, name), content, 0o600))
	}
	swap(t, "/a", "x", 7)
	for name := range stages {
		if _, err := os.Stat(filepath.Join(folder, name)); err != nil {
			t.Error(err)
		}
	}
}

func TestASlowSweepSparesACellThatWasUsedMeanwhile(t *testing.T) {
	folder := ownHost(t)
	swap(t, "/old", "x", 7)
	c := must.Have(Open[value]("/old", "x"))(t)
	crowd(t, folder, time.Now())
	found := surplus(folder)
	if oldest := found[len(found)-1].path; oldest != c.file.Name() {
		t.Fatalf("%s is the first to be removed", oldest)
	}
	must.Pass(t, c.Close())
	sweep(found)
	if got := swap(t, "/old", "x", 7); got != 7 {
		t.Errorf("the cell has %d", got)
	}
}

func TestTheOldestClosedCellsAreRemoved(t *testing.T) {
	folder := ownHost(t)
	running := must.Have(Open[value]("/running", "x"))(t)
	running.Store(&value{7})
	swap(t, "/old", "x", 7)
	crowd(t, folder, time.Now())
	swap(t, "/new", "x", 7)
	if left := len(must.Have(os.ReadDir(folder))(t)); left != maxFiles+1 {
		t.Errorf("%d files are left", left)
	}
	must.Pass(t, running.Close())
	for dir, want := range map[string]uint64{"/running": 7, "/new": 7, "/old": 0} {
		if got := swap(t, dir, "x", 7); got != want {
			t.Errorf("the cell of %s has %d", dir, got)
		}
	}
}

func TestAProcessThatIsKilledLeavesAWholeValue(t *testing.T) {
	const variable = "HOSTMEM_TEST_ROOT"
	if dir := os.Getenv(variable); dir != "" {
		root, bootFile = dir, filepath.Join(dir, "boot")
		c := must.Have(Open[value]("/a", "x"))(t)
		for next := c.Load(); ; {
			for i := range next {
				next[i]++
			}
			if c.Store(&next); next[0]%1000 == 0 {
				fmt.Println(next[0]) // It dies of SIGPIPE if the test does.
			}
		}
	}
	ownHost(t)
	for range 20 {
		child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+root)
		output := must.Have(child.StdoutPipe())(t)
		must.Pass(t, child.Start())
		var told uint64
		must.Have(fmt.Fscan(bufio.NewReader(output), &told))(t)
		must.Pass(t, child.Process.Kill())
		_ = child.Wait() // It was killed.
		c := must.Have(Open[value]("/a", "x"))(t)
		got := c.Load()
		must.Pass(t, c.Close())
		if got[0] < told || got[0] != got[len(got)-1] {
			t.Fatalf("after %d was stored, the cell has %v", told, got)
		}
	}
}
