package dashboard

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/manager/admin"
)

// figure is one of the numbers at the top. It is green only for what the leader knows to be well.
type figure struct{ Label, Value, Tone, Note string }

func (p page) figures() []figure {
	rate := p.TurnedAway.Recent.PerSecond
	for _, r := range p.Routes {
		rate += r.Recent.PerSecond
	}
	up := slices.DeleteFunc(slices.Clone(p.Machines), func(m admin.Machine) bool { return m.State != admin.MachineUp })
	requests := figure{Label: "Requests a second", Value: amount(rate)}
	standing := figure{Label: "Conditions", Value: "none", Tone: "good"}
	if p.Traffic.Unheard {
		requests.Value, requests.Tone = "unknown", "quiet"
		standing.Value, standing.Tone = "unknown", "quiet"
	}
	if n := p.Events.Conditions; n > 0 {
		standing.Value, standing.Tone = strconv.Itoa(n), p.Events.Top[0].Tone
	} else if len(p.Headlines) > 0 && !p.Traffic.Unheard {
		standing.Value, standing.Tone = "see below", "warn"
	}
	figures := []figure{
		p.serving(), requests, p.Traffic.Failures.figure(p.gap()), p.programs(), standing,
		share("Machines up", len(up), len(p.Machines)), healthy("Managers", p.Managers), healthy("Store servers", p.Shards...),
	}
	if p.ZoneLoss != nil {
		figures = append(figures, p.zoneLoss())
	}
	return figures
}

// BackupAge stands beside the shards, since the header has no room for it.
func (p page) BackupAge() figure {
	f, backup := figure{Label: "Continuous backup", Value: "none", Tone: "quiet"}, p.Store.Backup
	if backup == nil {
		return f
	}
	f.Value, f.Tone = fmt.Sprintf("%.0f s old", backup.AgeSeconds), "good"
	if backup.Copying {
		f.Value, f.Tone = "not whole", "warn"
	}
	if !backup.Oldest.IsZero() {
		f.Value += ", restores back to " + backup.OldestSecond()
	}
	if backup.Problem != "" || backup.Lost != "" {
		f.Tone = "bad"
	}
	return f
}

func (p page) zoneLoss() figure {
	f := figure{Label: "Survives a zone's loss", Value: "yes", Tone: "good", Note: fmt.Sprintf("needs %d machines", p.ZoneLoss.MachinesNeeded)}
	if len(p.ZonesOut()) > 0 {
		f.Label = "Survives another zone's loss"
	}
	switch loss := p.ZoneLoss; {
	case p.Traffic.Unheard:
		f.Value, f.Tone, f.Note = "unknown", "quiet", ""
	case loss.Stops != "":
		f.Value, f.Tone, f.Note = "no", "bad", "it would stop "+loss.Stops
	case len(loss.Homeless) > 0:
		f.Value, f.Tone, f.Note = "no", "bad", "modules fit only in "+loss.Zone
	case !loss.Survives:
		f.Value, f.Tone = "no", "bad"
	case len(loss.Confined) > 0:
		f.Value, f.Tone, f.Note = "after a gap", "warn", "modules run only in "+loss.Zone
	case loss.MachinesNeeded > len(p.Machines):
		f.Note = fmt.Sprintf("%d machines would give it a margin", loss.MachinesNeeded)
	}
	return f
}

func (p page) serving() figure {
	f := figure{Label: "Serving", Value: fmt.Sprint("version ", p.Serving)}
	if p.Serving == 0 {
		f.Value = "nothing yet"
	}
	for _, r := range p.Rollouts {
		if r.Version == p.Serving && !r.Cut.IsZero() {
			f.Note = "since " + r.Cut.UTC().Format("2 Jan 15:04:05")
		}
	}
	return f
}

// gap says which requests may have failed without the leader knowing, or is "".
func (p page) gap() string {
	switch {
	case p.Traffic.Unheard:
		return "on every machine"
	case slices.ContainsFunc(p.Machines, func(m admin.Machine) bool { return m.State == admin.MachineSilent }):
		return "on silent machines"
	case len(p.Traffic.Hanging) > 0:
		return "while requests wait"
	case p.Traffic.Since != "":
		return "before " + p.Traffic.Since
	}
	return ""
}

func (p page) programs() figure {
	missing := 0
	for _, replicas := range p.Replicas {
		if replicas == 0 {
			missing++
		}
	}
	f := figure{Label: "Programs", Value: "healthy", Tone: "good"}
	switch machines := p.Fleet; {
	case p.Traffic.Unheard:
		f.Value, f.Tone = "unknown", "quiet"
	case machines.Failing.Count > 0:
		f.Value, f.Tone = fmt.Sprint("failing on ", machines.Failing.Count), "bad"
	case missing > 0:
		f.Value, f.Tone, f.Note = fmt.Sprintf("%d of %d", missing, len(p.Replicas)), "bad", "modules run nowhere"
	case machines.Crashed.Count > 0:
		f.Value, f.Tone = fmt.Sprint("crashed on ", machines.Crashed.Count), "warn"
	case len(p.Replicas) == 0:
		f.Value, f.Tone = "–", "quiet"
	case len(p.Traffic.Failing)+len(p.Traffic.Hanging)+machines.Unreachable.Count > 0 || p.Store.Problem() != "":
		f.Value, f.Tone = "running", ""
	}
	return f
}

// healthy is red if any one of the groups has lost its majority.
func healthy(label string, groups ...[]admin.Replica) figure {
	count := func(replicas []admin.Replica) figure {
		return share(label, len(replicas)-len(unhealthy(replicas)), len(replicas))
	}
	all := slices.Concat(groups...)
	f := count(all)
	if ill := unhealthy(all); len(ill) == len(all) {
		if running := slices.DeleteFunc(ill, func(r admin.Replica) bool { return r.State == "unreachable" }); len(running) > 0 {
			f.Note = fmt.Sprintf("healthy, and %d running", len(running))
		}
	}
	if slices.ContainsFunc(groups, func(g []admin.Replica) bool { return count(g).Tone == "bad" }) {
		f.Tone = "bad"
	}
	return f
}

func unhealthy(replicas []admin.Replica) []admin.Replica {
	return slices.DeleteFunc(slices.Clone(replicas), admin.Replica.Healthy)
}

// Unwell names the managers and store servers that are not healthy.
func (p page) Unwell() string {
	var named []string
	for _, r := range unhealthy(slices.Concat(p.Managers, slices.Concat(p.Shards...))) {
		if tone(r.State) == "good" {
			r.State = r.Waiting
		}
		named = append(named, fmt.Sprintf("%s (%s)", strings.TrimSuffix(r.Address+" in "+r.Zone, " in "), r.State))
	}
	return strings.Join(named, ", ")
}

func share(label string, good, all int) figure {
	f := figure{Label: label, Value: fmt.Sprintf("%d of %d", good, all), Tone: "good"}
	if 2*good <= all {
		f.Tone = "bad"
	} else if good < all {
		f.Tone = "warn"
	}
	return f
}
