package cores

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
)

// Available returns how many cores this process can use. GOMAXPROCS alone will not
// do, since Go rounds a container's quota up, and never to less than two.
func Available() float64 { return min(float64(runtime.GOMAXPROCS(0)), quota(os.DirFS("/"))) }

// quota returns the lowest CPU quota of this process's cgroup and those above it, or infinity.
func quota(root fs.FS) float64 {
	read := func(name ...string) string {
		text, _ := fs.ReadFile(root, path.Join(name...)) // A file that is missing sets no limit.
		return strings.TrimSpace(string(text))
	}
	lowest := math.Inf(1)
	for line := range strings.SplitSeq(read("proc/self/cgroup"), "\n") {
		_, rest, _ := strings.Cut(line, ":")
		controllers, group, _ := strings.Cut(rest, ":")
		if controllers != "" && !slices.Contains(strings.Split(controllers, ","), "cpu") {
			continue
		}
		for dir := path.Join("/", group); ; dir = path.Dir(dir) {
			limit := read("sys/fs/cgroup", dir, "cpu.max")
			if controllers != "" { // This is version 1 of cgroups.
				limit = read("sys/fs/cgroup/cpu", dir, "cpu.cfs_quota_us") + " " + read("sys/fs/cgroup/cpu", dir, "cpu.cfs_period_us")
			}
			var allowed, period float64
			if _, err := fmt.Sscan(limit, &allowed, &period); err == nil && allowed > 0 {
				lowest = min(lowest, allowed/period)
			}
			if dir == "/" {
				break
			}
		}
	}
	return lowest
}
