package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/sleep"
)

// usage is what a shard has used so far.
type usage struct {
	at       time.Time
	cpu      time.Duration // of all its processes
	switches int64         // of context, by all their threads
	packets  int64         // of the clients, in and out
	resident int64         // of the largest
	disk     int64         // of one embedded replica
}

func (s *shard) processes() (pids []int) {
	for _, cmd := range s.servers {
		pids = append(pids, cmd.Process.Pid)
	}
	for _, database := range s.databases {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", database.PID()))
		pids = append(pids, database.PID())
		for child := range strings.FieldsSeq(string(children)) {
			if pid, err := strconv.Atoi(child); err == nil {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

func switches(pid int) (total int64) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			total += int64(stat.RunTimeslices)
		}
	}
	return total
}

// usage skips the processes and files that vanish while it looks.
func (s *shard) usage() usage {
	u := usage{at: time.Now(), packets: s.meter.packets()}
	for _, pid := range s.processes() {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, err := process.Stat()
		if err != nil {
			continue
		}
		u.cpu += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * 10 * time.Millisecond
		u.switches += switches(pid)
		u.resident = max(u.resident, int64(stat.ResidentMemory()))
	}
	_ = filepath.WalkDir(filepath.Join(s.dir, "server0"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				u.disk += info.Size()
			}
		}
		return nil
	})
	return u
}

// evictTables drops the servers' tables from the page cache twice a second, so that most reads which miss their own caches go to the disk.
func (s *shard) evictTables(ctx context.Context) {
	for sleep.For(ctx, time.Second/2) {
		paths, _ := filepath.Glob(filepath.Join(s.dir, "server*", "state", "*.sst")) // The pattern is well formed.
		for _, path := range paths {
			if file, err := os.Open(path); err == nil { // A compaction may have deleted it.
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				file.Close()
			}
		}
	}
}
