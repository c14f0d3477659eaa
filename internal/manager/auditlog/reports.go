package auditlog

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// Service is where other servers report to the leading manager.
	Service = "audit"
	// OpReport returns once the deed is in the log.
	OpReport = rpc.Op[Report, struct{}](215)

	// again is how long a deed stands for its repeats, as on each page of a table and each machine of a fleet.
	again = time.Minute
	// mostDeeds bounds an entry. Further ones begin another.
	mostDeeds = 64
)

// Report is a server's word on what an operator has asked of it.
type Report struct {
	admin.Deed
	Role pki.Role
	Name string
	Run  uint64
	// Each is set if every repeat must be logged, because their order matters.
	Each bool `cbor:"-"`
}

// Record returns the writes that log a report, which are none for a repeat. They must be committed before the next call.
func Record(state replica.Getter, report Report, now time.Time) ([]records.Write, error) {
	fresh := admin.AuditEntry{Time: now, Role: report.Role, Name: report.Name, Run: report.Run, Deeds: []admin.Deed{report.Deed}}
	entry, err := ofRun(state, fresh)
	covers := func(d admin.Deed) bool { return d.Text == report.Text && report.Time.Sub(d.Time).Abs() < again }
	switch {
	case err != nil, !report.Each && slices.ContainsFunc(entry.Deeds, covers):
		return nil, err
	case entry.Number != 0 && len(entry.Deeds) < mostDeeds:
		entry.Deeds = append(entry.Deeds, report.Deed)
		return []records.Write{write(entry)}, nil
	}
	fresh.Command = entry.Command
	_, writes, err := add(state, fresh)
	return writes, err
}

// ofRun returns the latest entry of like's credential and run, or the zero value if there is no recent one.
// A client that names no run is taken to be in the last one that has not ended.
func ofRun(state replica.Getter, like admin.AuditEntry) (admin.AuditEntry, error) {
	page, err := Page(state, 0)
	for _, e := range page {
		if e.Role == like.Role && e.Name == like.Name && e.Run == like.Run && (e.Run != 0 || e.Result == "") {
			return e, nil
		}
	}
	return admin.AuditEntry{}, err
}
