package fleet

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/report"
)

// steadySeconds is the length of the window that steady figures come from.
const steadySeconds = 20

// bySecond returns the host's sample for each second of the traffic. Where it has none, Cores is 0.
func (c *conductor) bySecond(host int) []sample {
	c.hub.mu.Lock()
	defer c.hub.mu.Unlock()
	all, seconds := c.hub.guests[host].samples, make([]sample, int(c.workload.Duration()/time.Second))
	for s := range seconds {
		middle := c.origin.Add(time.Duration(s)*time.Second + time.Second/2)
		i := sort.Search(len(all), func(i int) bool { return all[i].ended.After(middle) })
		// Samples are timed as they arrive, so small gaps between them are only delays.
		if i < len(all) && all[i].ended.Sub(middle) < all[i].Lasted+time.Second {
			seconds[s] = all[i]
		}
	}
	return seconds
}

// serversCPU is what every core of the servers' hosts did during the traffic, by role.
func (c *conductor) serversCPU() map[string]time.Duration {
	used := map[string]time.Duration{}
	for host, members := range c.site.members {
		for _, s := range c.bySecond(host) {
			if len(members) > 0 {
				used[c.role(host)] += time.Duration(s.Busy * float64(s.Cores) * float64(time.Second))
			}
		}
	}
	return used
}

// mean is NaN if there are no samples.
func mean(samples []sample, of func(sample) float64) float64 {
	var sum, count float64
	for _, s := range samples {
		if s.Cores > 0 {
			sum, count = sum+of(s), count+1
		}
	}
	return sum / count
}

func busy(s sample) float64 { return s.Busy }

// busiest is the mean of the busiest machine, or of the host if it runs none.
func busiest(samples []sample, machines int) float64 {
	most := mean(samples, busy)
	for i := range machines {
		most = max(most, mean(samples, func(s sample) float64 { return s.Machines[i] }))
	}
	return most
}

// steadyWindow returns the seconds before the first event, or else the last of the traffic.
func (c *conductor) steadyWindow() (from, to int) {
	to = int(c.workload.Duration() / time.Second)
	if events := c.workload.Events; len(events) > 0 && events[0].AtS >= 1 {
		to = min(to, int(events[0].AtS))
	}
	return max(0, to-steadySeconds), to
}

func (c *conductor) figures(r *report.Report) *report.Hosts {
	out := &report.Hosts{Missing: append([]string{}, c.missing...)}
	if c.origin.IsZero() {
		return out
	}
	from, to := c.steadyWindow()
	var requests float64
	steady := r.Seconds[min(from, len(r.Seconds)):min(to, len(r.Seconds))]
	for _, s := range steady {
		requests += float64(s.Requests) / float64(len(steady))
	}
	for first, last := 0, 0; first < len(c.Hosts); first = last {
		for last < len(c.Hosts) && c.role(last) == c.role(first) {
			last++
		}
		c.addRole(out, first, last, from, to, requests)
	}
	out.Figures = headline(r, steady, out.Roles)
	for host := range c.Hosts {
		if c.runsProxy(host) {
			cores := mean(c.bySecond(host)[from:to], func(s sample) float64 { return s.Proxy })
			out.Figures["proxy_us_a_request"] += report.Figure(cores * 1e6 / requests)
		}
	}
	if c.BackupTo != "" {
		out.Figures["backup_age_most_s"] = report.Figure(c.backupAge)
	}
	return out
}

// addRole sums the hosts from first to before last, whose steady seconds are from from to before to.
func (c *conductor) addRole(out *report.Hosts, first, last, from, to int, requests float64) {
	role, length := report.Role{Name: c.role(first), Hosts: last - first}, int(c.workload.Duration()/time.Second)
	role.BusyBySecond, role.BusyMostBySecond = make([]report.Figure, length), make([]report.Figure, length)
	machines, cores := 0, make([]report.Figure, length)
	if role.Name == nodeRole {
		machines = c.NodesPerHost
	}
	for host := first; host < last; host++ {
		seconds, members := c.bySecond(host), c.site.members[host]
		steady := func(of func(sample) float64) report.Figure { return report.Figure(mean(seconds[from:to], of)) }
		h := report.Host{
			Name: c.Hosts[host], Role: role.Name, Busy: steady(busy), Stolen: steady(func(s sample) float64 { return s.Stolen }),
			Packets: steady(func(s sample) float64 { return s.Packets }), Loopback: steady(func(s sample) float64 { return s.Loopback }),
			Leads: len(slices.DeleteFunc(slices.Clone(members), func(m *local.Member) bool { return !slices.Contains(c.leads, m.Address) })),
		}
		for i, s := range seconds {
			if s.Cores > 0 {
				h.Cores, h.Busiest = s.Cores, max(h.Busiest, report.Figure(s.Busy))
				role.BusyBySecond[i], cores[i] = role.BusyBySecond[i]+report.Figure(s.Busy*float64(s.Cores)), cores[i]+report.Figure(s.Cores)
				role.BusyMostBySecond[i] = max(role.BusyMostBySecond[i], report.Figure(busiest(seconds[i:i+1], machines)))
			}
		}
		out.Each, role.Members, role.Cores = append(out.Each, h), role.Members+len(members), role.Cores+h.Cores
		if math.IsNaN(float64(h.Busy)) {
			out.Missing = append(out.Missing, fmt.Sprintf("%s has no samples from %d to %d s", h.Name, from, to))
			continue
		}
		role.Busy += h.Busy * report.Figure(h.Cores)
		role.Stolen += h.Stolen * report.Figure(h.Cores)
		role.Packets += h.Packets / report.Figure(requests)
		role.BusyMost = max(role.BusyMost, report.Figure(busiest(seconds[from:to], machines)))
	}
	for i := range cores {
		role.BusyBySecond[i] /= cores[i]
	}
	role.CPU = role.Busy * 1e6 / report.Figure(requests)
	role.Busy, role.Stolen = role.Busy/report.Figure(role.Cores), role.Stolen/report.Figure(role.Cores)
	out.Roles = append(out.Roles, role)
}

// headline picks the main figures. The steady latencies are those of the median second.
func headline(r *report.Report, steady []report.Second, roles []report.Role) map[string]report.Figure {
	median := func(of func(report.Second) report.Figure) report.Figure {
		var list []report.Figure
		for _, s := range steady {
			list = append(list, of(s))
		}
		if slices.Sort(list); len(list) == 0 {
			return report.Figure(math.NaN())
		}
		return list[len(list)/2]
	}
	nodes := roles[len(roles)-1]
	f := map[string]report.Figure{
		"requests": report.Figure(r.Requests), "not_done": report.Figure(r.NotDone), "violations": report.Figure(r.Violations),
		"steady_p50_ms":     median(func(s report.Second) report.Figure { return s.P50 }),
		"steady_p99_ms":     median(func(s report.Second) report.Figure { return s.P99 }),
		"packets_a_request": nodes.Packets, "busy_mean": nodes.Busy, "busy_most": nodes.BusyMost,
	}
	for _, role := range roles {
		if role.Members > 0 {
			f["servers_us_a_request"] += role.CPU
			f["servers_cores"] += report.Figure(role.Cores)
		}
	}
	if len(r.Rollouts) > 0 {
		x := r.Rollouts[0]
		f["rollout_before_p99_ms"], f["rollout_p99_ms"], f["rollout_worst_second_p99_ms"] = x.BeforeP99, x.P99, x.WorstSecondP99
		f["rollout_max_hold_ms"], f["rollout_to_cut_s"], f["rollout_to_exit_s"] = x.MaxHold, x.ToCut, x.ToExit
		f["rollout_not_done"] = report.Figure(x.NotDone)
	}
	for _, x := range r.Faults {
		name := strings.NewReplacer(" ", "_", ":", "_", "%", "_percent").Replace(x.Do + " " + x.Target)
		f[name+"_ratio"], f[name+"_waking_ratio"] = x.During.Ratio, x.Waking.Ratio
	}
	return f
}
