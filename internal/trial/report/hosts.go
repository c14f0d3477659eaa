package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Hosts is what the separate hosts of a run measured of themselves. Steady figures are
// of the 20 s before the first event, or of the last 20 s if there is none.
type Hosts struct {
	// Missing lists the evidence that did not arrive. With any, a run has no verdict.
	Missing []string `json:"missing"`
	Roles   []Role   `json:"roles"`
	Each    []Host   `json:"each"`
	// Figures holds the run's main figures, under the names that the rig gives them.
	Figures map[string]Figure `json:"figures"`
}

// Role sums the hosts that play one role.
type Role struct {
	Name    string `json:"name"`
	Hosts   int    `json:"hosts"`
	Members int    `json:"members"`
	Cores   int    `json:"cores"`
	// Busy and Stolen are steady shares of all those cores, and BusyMost that of the busiest machine or host.
	Busy     Figure `json:"busy"`
	BusyMost Figure `json:"busy_most"`
	Stolen   Figure `json:"stolen"`
	// CPU and Packets are steady too. Packets count in and out, on the interface with the host's address.
	CPU     Figure `json:"cpu_us_a_request"`
	Packets Figure `json:"packets_a_request"`
	// BusyBySecond and BusyMostBySecond cover the whole traffic.
	BusyBySecond     []Figure `json:"busy_by_second"`
	BusyMostBySecond []Figure `json:"busy_most_by_second"`
}

// Host holds one host's steady figures, and its busiest second.
type Host struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Cores   int    `json:"cores"`
	Busy    Figure `json:"busy"`
	Stolen  Figure `json:"stolen"`
	Busiest Figure `json:"busiest_second"`
	Packets Figure `json:"packets_a_second"`
	// Loopback counts the packets between its own members, once each.
	Loopback Figure `json:"loopback_packets_a_second"`
	// Leads counts the shards that it led in the steady window.
	Leads int `json:"leads,omitempty"`
}

// Missing says which evidence did not arrive, or is empty.
func (r *Report) Missing() string {
	if r.Hosts == nil {
		return ""
	}
	return strings.Join(r.Hosts.Missing, "; ")
}

func (h *Hosts) print(out io.Writer) {
	if h == nil {
		return
	}
	t := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer t.Flush()
	fmt.Fprintln(t, "\nrole\thosts\tmembers\tcores\tbusy\tthe busiest\tstolen\tµs a request\tpackets a request")
	for _, r := range h.Roles {
		fmt.Fprintf(t, "%s\t%d\t%d\t%d\t%v\t%v\t%v\t%v\t%v\n",
			r.Name, r.Hosts, r.Members, r.Cores, r.Busy, r.BusyMost, r.Stolen, r.CPU, r.Packets)
	}
}
