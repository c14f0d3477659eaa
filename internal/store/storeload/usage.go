package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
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

func (s *shard) processes() (pids []string) {
	for _, cmd := range s.servers {
		pids = append(pids, strconv.Itoa(cmd.Process.Pid))
	}
	for _, database := range s.databases {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", database.PID()))
		pids = append(append(pids, strconv.Itoa(database.PID())), strings.Fields(string(children))...)
	}
	return pids
}

func switches(pid string) (total int64) {
	threads, _ := filepath.Glob("/proc/" + pid + "/task/*/schedstat")
	for _, thread := range threads {
		stat, _ := os.ReadFile(thread)
		var ran, waited, turns int64
		if _, err := fmt.Sscan(string(stat), &ran, &waited, &turns); err == nil {
			total += turns
		}
	}
	return total
}

// usage skips the processes and files that vanish while it looks.
func (s *shard) usage() usage {
	u := usage{at: time.Now(), packets: s.meter.packets()}
	for _, pid := range s.processes() {
		stat, err := os.ReadFile("/proc/" + pid + "/stat")
		if err != nil {
			continue
		}
		fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')'):]))
		number := func(field int) int64 { // as numbered in proc_pid_stat(5)
			n, _ := strconv.ParseInt(fields[field-2], 10, 64)
			return n
		}
		u.cpu += time.Duration(number(14)+number(15)+number(16)+number(17)) * 10 * time.Millisecond
		u.switches += switches(pid)
		u.resident = max(u.resident, number(24)*int64(os.Getpagesize()))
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
