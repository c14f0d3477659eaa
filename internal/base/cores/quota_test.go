package cores

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLowestQuotaCounts(t *testing.T) {
	for _, c := range []struct {
		files map[string]string
		want  float64
	}{
		{nil, math.Inf(1)},
		{map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "max 100000\n"}, math.Inf(1)},
		{map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "100000 100000\n"}, 1},
		{map[string]string{
			"proc/self/cgroup": "0::/pod/node\n", "sys/fs/cgroup/pod/node/cpu.max": "400000 100000\n", "sys/fs/cgroup/pod/cpu.max": "50000 100000\n",
		}, 0.5},
		{map[string]string{
			"proc/self/cgroup":                           "3:cpuset:/other\n2:cpu,cpuacct:/docker/1\n0::/\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us":         "150000\n",
			"sys/fs/cgroup/cpu/cpu.cfs_period_us":        "100000\n",
			"sys/fs/cgroup/cpu/docker/cpu.cfs_quota_us":  "-1\n",
			"sys/fs/cgroup/cpu/docker/cpu.cfs_period_us": "100000\n",
		}, 1.5},
	} {
		root := fstest.MapFS{}
		for name, text := range c.files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := quota(root); got != c.want {
			t.Errorf("%q gives %v, want %v", c.files, got, c.want)
		}
	}
}
