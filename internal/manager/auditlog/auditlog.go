// Package auditlog keeps the operators' commands in the managers' replicated state.
package auditlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
)

const (
	// Kept is how many entries the log holds. Each further one deletes the oldest.
	Kept     = 100_000
	pageSize = 200

	entryKeys = records.Family[admin.AuditEntry]("audit")
	latestKey = records.Key[uint64]("latest audit")
)

// Begin returns the writes that log a client's words, and their entry's number. They must be committed before the next call.
func Begin(state replica.Getter, entry admin.AuditEntry) (uint64, []records.Write, error) {
	if len(entry.Command) > admin.MaxCommandLine {
		return 0, nil, fmt.Errorf("the audit log takes commands of up to %d bytes", admin.MaxCommandLine)
	}
	if entry.Run == 0 {
		return add(state, entry)
	}
	// A command that ran without a leader gives its words last.
	if found, err := ofRun(state, entry); err == nil && found.Number != 0 && found.Command == "" && found.Result == "" {
		found.Command = entry.Command
		return found.Number, []records.Write{write(found)}, nil
	}
	return add(state, entry)
}

func add(state replica.Getter, entry admin.AuditEntry) (uint64, []records.Write, error) {
	latest, err := latestKey.Get(state)
	entry.Number = latest + 1
	writes := []records.Write{latestKey.Set(entry.Number), write(entry)}
	if entry.Number > Kept {
		writes = append(writes, entryKeys.Key(entry.Number-Kept).Delete())
	}
	return entry.Number, writes, err
}

// End returns the write that gives an entry its result. Only its author can, and nobody can change it then.
func End(state replica.Getter, author pki.Identity, number uint64, result admin.Result) (records.Write, error) {
	entry, err := entryKeys.Key(number).Get(state)
	switch {
	case err != nil:
		return records.Write{}, err
	case entry.Role != author.Role || entry.Name != author.Name:
		return records.Write{}, fmt.Errorf("entry %d of the audit log is not this credential's", number)
	case result != admin.Succeeded && result != admin.Failed, entry.Result != "" && entry.Result != result:
		return records.Write{}, errors.New("a command ends once, as done or failed")
	}
	entry.Result = result
	return write(entry), nil
}

// write stores an entry. A command runs only once it is logged, and `replace` is how managers leave full disks.
func write(entry admin.AuditEntry) records.Write {
	w := entryKeys.Key(entry.Number).Set(entry)
	w.Reclaims = entry.Role == pki.Admin && strings.HasPrefix(entry.Command, "replace ")
	return w
}

// Page answers admin.OpAudit.
func Page(state replica.Getter, below uint64) ([]admin.AuditEntry, error) {
	return read(state, below, pageSize)
}

func read(state replica.Getter, below uint64, most int) (page []admin.AuditEntry, err error) {
	number, err := latestKey.Get(state)
	if below != 0 {
		number = min(number, below-1)
	}
	for ; err == nil && len(page) < most; number-- {
		var entry admin.AuditEntry
		if entry, err = entryKeys.Key(number).Get(state); entry.Number == 0 {
			break
		}
		page = append(page, entry)
	}
	return page, err
}

// Edit returns the writes that change the texts of a few entries, from where Page would begin, and the value of below
// with which to go on. That is 0 at the end. The writes must be committed before any other.
func Edit(state replica.Getter, below uint64, edit func(*admin.AuditEntry)) (writes []records.Write, next uint64, _ error) {
	const atOnce = 20 // so that the longest fit one command
	page, err := read(state, below, atOnce)
	for _, entry := range page {
		command, deeds := entry.Command, slices.Clone(entry.Deeds)
		if edit(&entry); entry.Command != command || !slices.Equal(entry.Deeds, deeds) {
			writes = append(writes, entryKeys.Key(entry.Number).Set(entry))
		}
		next = entry.Number
	}
	return writes, next, err
}
