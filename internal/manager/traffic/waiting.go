package traffic

import (
	"maps"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

// longWait is how long a request has had no response before it counts as waiting.
const longWait = time.Second

// waiting is a machine's last word on its unanswered requests. It is not believed after until.
type waiting struct {
	until    time.Time
	accounts []control.Account
}

// SetWaiting replaces what is known of a machine's unanswered requests. The other counts have
// only those that have ended, so without these a route that hangs would look idle.
func (m *Meter) SetWaiting(now time.Time, machine string, report control.Report) {
	w := waiting{until: now.Add(period + report.Elapsed)}
	for _, profile := range report.Profiles {
		w.accounts = append(w.accounts, profile.Accounts...)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waiting == nil {
		m.waiting = map[string]waiting{}
	}
	m.waiting[machine] = w
}

func (m *Meter) addWaiting(now time.Time, routes []admin.Route) {
	maps.DeleteFunc(m.waiting, func(_ string, w waiting) bool { return now.After(w.until) })
	byPattern := map[string]*admin.Route{}
	for i, r := range routes {
		byPattern[r.Pattern] = &routes[i]
	}
	for _, w := range m.waiting {
		for _, account := range w.accounts {
			for _, c := range account.Cohorts {
				if r := byPattern[account.Pattern]; r != nil && c.Waiting > 0 && c.Youngest >= longWait {
					r.Waiting += c.Waiting
					r.LongestWaitMS = max(r.LongestWaitMS, c.Youngest.Seconds()*1000)
				}
			}
		}
	}
}
