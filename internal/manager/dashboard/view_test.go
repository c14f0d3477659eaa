package dashboard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestALargeFleetListsItsTroubleFirst(t *testing.T) {
	var v View
	for i := range 600 {
		m := admin.Machine{Name: fmt.Sprint("web-", i), State: admin.MachineUp, CPU: float64(i%10) / 10}
		switch i % 199 {
		case 4:
			m.State = admin.MachineSilent
		case 50:
			m.Processes = []admin.Process{{Crashes: 2}}
		}
		v.Machines = append(v.Machines, m)
	}
	var listed []string
	for _, m := range newFleet(v.Machines, focus{Machine: "web-7"}).Listed {
		listed = append(listed, m.State+"/"+fmt.Sprint(m.Trouble() != ""))
	}
	if got, want := strings.Join(listed, " "), "up/false silent/false silent/false silent/false up/true up/true up/true"; got != want {
		t.Errorf("listed %s, want %s", got, want)
	}
	for i := range v.Machines {
		v.Machines[i].State = admin.MachineExpired
	}
	if f := newFleet(v.Machines, focus{}); len(f.Listed)+f.Unlisted != 600 || len(f.Listed) != listedMachines {
		t.Errorf("with all expired, %d are listed and %d are not", len(f.Listed), f.Unlisted)
	}
}

func TestARolloutsPhasesFillItsTime(t *testing.T) {
	at := func(seconds int) time.Time { return time.Date(2027, 1, 5, 3, 0, seconds, 0, time.UTC) }
	for want, r := range map[string]admin.Rollout{
		"[{starting 60}]":                          {Requested: at(0), Started: at(0)},
		"[{starting 20}]":                          {Requested: at(0), Started: at(0), Ended: at(20)},
		"[{queued 5} {starting 35} {draining 10}]": {Requested: at(0), Started: at(5), Cut: at(40), Ended: at(50)},
	} {
		if got := fmt.Sprint(newRolloutEntry(r, View{Now: at(60)}).Phases); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestMatesAreCountedByProcess(t *testing.T) {
	shapes := []admin.Shape{
		{Modules: []string{"a", "b", "c"}, Replicas: 3}, {Modules: []string{"d", "b", "a"}, Replicas: 1}, {Modules: []string{"c", "e"}, Replicas: 9},
	}
	if got, want := fmt.Sprint(matesOf("a", shapes)), "[{4 4 [b]} {3 4 [c]} {1 4 [d]}]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestOnlyTheLatestOfCloseCutsIsLabelled(t *testing.T) {
	v := View{Now: time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)}
	for _, ago := range []time.Duration{50, 12, 10} {
		cut := v.Now.Add(-ago * time.Second)
		v.Rollouts = append(v.Rollouts, admin.Rollout{Started: cut, Cut: cut, Ended: cut})
	}
	if bands := newRouteTable(v, focus{}).Rollouts; bands[0].Crowded || !bands[1].Crowded || bands[2].Crowded {
		t.Errorf("got %+v", bands)
	}
}
