package fleet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/trial/local"
)

// sample is what a host did in some time, which is mostly a second.
type sample struct {
	Lasted time.Duration
	Cores  int
	// Busy and Stolen are shares of all those cores. Busy includes Stolen.
	Busy, Stolen float64
	// Machines holds the busy share of each node's own cores.
	Machines []float64
	// Packets and Loopback are rates for a second.
	Packets, Loopback float64
	// Proxy is the cores that its proxy used.
	Proxy float64

	ended time.Time // by the first host's clock
}

// sampler reads the kernel's counters for the cores that this process may use.
type sampler struct {
	proc    procfs.FS
	cores   []int
	device  string
	members []*local.Member
	proxy   atomic.Pointer[local.Proxy]

	proxyCPU time.Duration
	at       time.Time
	times    map[int64]procfs.CPUStat
	devices  procfs.NetDev
}

func newSampler(ip netip.Addr, members []*local.Member) (s *sampler, err error) {
	s = &sampler{members: members}
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return nil, err
	}
	for core := 0; len(s.cores) < ours.Count(); core++ {
		if ours.IsSet(core) {
			s.cores = append(s.cores, core)
		}
	}
	if s.device, err = deviceOf(ip); err != nil {
		return nil, err
	}
	if s.proc, err = procfs.NewDefaultFS(); err != nil {
		return nil, err
	}
	_, err = s.next()
	return s, err
}

func deviceOf(ip netip.Addr) (string, error) {
	devices, err := net.Interfaces()
	for _, device := range devices {
		addresses, _ := device.Addrs() // then it is not the one
		for _, a := range addresses {
			if n, ok := a.(*net.IPNet); ok && (n.IP.Equal(ip.AsSlice()) || n.IP.IsLoopback() && ip.IsLoopback()) {
				return device.Name, nil
			}
		}
	}
	return "", errors.Join(fmt.Errorf("its address should be %v, but no interface here has that; is --index right?", ip), err)
}

// next returns what happened since it was last called.
func (s *sampler) next() (sample, error) {
	stat, statErr := s.proc.Stat()
	devices, err := s.proc.NetDev()
	if err := errors.Join(statErr, err); err != nil {
		return sample{}, err
	}
	now := time.Now()
	out := sample{Lasted: now.Sub(s.at), Cores: len(s.cores)}
	out.Busy, out.Stolen = s.shares(stat.CPU, s.cores)
	for _, m := range s.members {
		if len(m.Cores) > 0 {
			busy, _ := s.shares(stat.CPU, m.Cores)
			out.Machines = append(out.Machines, busy)
		}
	}
	if proxy := s.proxy.Load(); proxy != nil {
		if err := proxy.Err(); err != nil {
			return sample{}, err
		}
		used := proxy.CPU()
		out.Proxy, s.proxyCPU = max(used-s.proxyCPU, 0).Seconds()/out.Lasted.Seconds(), used
	}
	own, before := devices[s.device], s.devices[s.device]
	out.Packets = float64(own.RxPackets+own.TxPackets-before.RxPackets-before.TxPackets) / out.Lasted.Seconds()
	out.Loopback = float64(devices["lo"].RxPackets-s.devices["lo"].RxPackets) / out.Lasted.Seconds()
	s.at, s.times, s.devices = now, stat.CPU, devices
	return out, nil
}

func (s *sampler) shares(times map[int64]procfs.CPUStat, cores []int) (busy, stolen float64) {
	working := func(t procfs.CPUStat) float64 { return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal }
	var idle float64
	for _, core := range cores {
		now, before := times[int64(core)], s.times[int64(core)]
		busy += working(now) - working(before)
		stolen += now.Steal - before.Steal
		idle += now.Idle + now.Iowait - before.Idle - before.Iowait
	}
	all := max(busy+idle, 1e-9)
	return busy / all, stolen / all
}
