package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/fairlog"
	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/node/logbook"
)

// Each machine gives at most so many records, and so many lines of its log.
const recordsPerMachine, linesPerMachine = 50, 20

const (
	// crashMessage is what a supervisor logs with a process's last words.
	crashMessage = "a process has crashed"
	// crashWindow allows for the clocks of two machines.
	crashWindow = 5 * time.Second
)

// failureStory is what the fleet remembers of one request, or of each kind of failure.
type failureStory struct {
	RequestID string `json:"request_id,omitempty"`
	// Parts and Logs are in the order of their machines' clocks.
	Parts []failurePart `json:"parts"`
	Logs  []machineLine `json:"logs,omitempty"`
	// Unanswered says why each of these machines could not be asked.
	Unanswered map[string]string `json:"unanswered,omitempty"`
	// Shortened is set if some machine gave as many records or lines as it may.
	Shortened bool `json:"shortened,omitempty"`
}

type failurePart struct {
	Machine string `json:"machine"`
	failure.Record
}

func whyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "why [REQUEST-ID]",
		Short: "Say why a request failed, or list the latest failure of each kind",
		Long: `Say why a request failed: its version, the machines and modules that its failure
passed through, the cause, and what was logged. The ID is in the response's header
` + gateway.RequestIDHeader + `. Without one, list the latest failure of each kind.`,
		Args: cobra.MaximumNArgs(1),
	}
	return query(cmd, func(ctx context.Context, o operator) (failureStory, error) {
		id := strings.Join(o.args, "")
		if len(o.args) > 0 && !gateway.ValidRequestID(id) {
			return failureStory{}, fmt.Errorf("no gateway accepts %q as an ID; use the one in the response's %s", id, gateway.RequestIDHeader)
		}
		status, err := o.Status(ctx)
		if err != nil {
			return failureStory{}, err
		}
		client := logbook.NewClient(o.Dialer)
		defer client.Close()
		story := gatherStory(ctx, client, status.Machines, id)
		if story.Shortened {
			fmt.Fprintf(cmd.ErrOrStderr(), "there may be more: each machine gives at most %d failures and %d lines; `placewell logs --contains TEXT` finds the rest\n",
				recordsPerMachine, linesPerMachine)
		}
		if id != "" && len(story.Parts)+len(story.Logs) == 0 {
			return story, partial{errors.New("no machine that answered remembers a failure of this request: " +
				"it succeeded, or later failures of its kind have pushed it out, or its nodes have restarted")}
		}
		return story, nil
	}, showFailures)
}

func gatherStory(ctx context.Context, client logbook.Client, machines []admin.Machine, id string) failureStory {
	stories, errs := askMachines(ctx, machines, func(ctx context.Context, m admin.Machine) (s failureStory, _ error) {
		records, err := client.Failures(ctx, m.Name, m.Address, failure.Query{RequestID: id, Limit: recordsPerMachine})
		s.Shortened = len(records) == recordsPerMachine
		for _, r := range records {
			s.Parts = append(s.Parts, failurePart{m.Name, r})
		}
		if err != nil || id == "" {
			return s, err
		}
		lines, err := client.Search(ctx, m.Name, m.Address, logbook.Query{Contains: id, WholeWord: true, Limit: linesPerMachine})
		s.Shortened = s.Shortened || len(lines) == linesPerMachine
		for _, line := range lines {
			s.Logs = append(s.Logs, machineLine{m.Name, line})
		}
		return s, err
	})
	all := failureStory{RequestID: id, Parts: []failurePart{}, Unanswered: map[string]string{}}
	for i, s := range stories {
		all.Shortened = all.Shortened || s.Shortened
		if all.Parts, all.Logs = append(all.Parts, s.Parts...), append(all.Logs, s.Logs...); errs[i] != nil {
			all.Unanswered[machines[i].Name] = errs[i].Error()
		}
	}
	slices.SortStableFunc(all.Parts, func(a, b failurePart) int { return cmp.Compare(a.EndedMicros, b.EndedMicros) })
	if id != "" {
		all.Logs = append(all.Logs, crashesNear(ctx, client, machines, all)...)
	}
	slices.SortStableFunc(all.Logs, func(a, b machineLine) int { return a.Time.Compare(b.Time) })
	if id == "" {
		all.Parts = latestOfEachKind(all.Parts)
	}
	return all
}

// crashesNear finds what a crash said, since that names no request. It asks the machines that
// gave the request no answer, for the crashes of about that time.
func crashesNear(ctx context.Context, client logbook.Client, machines []admin.Machine, s failureStory) (lines []machineLine) {
	silentAt := map[string]time.Time{}
	for _, p := range s.Parts {
		silentAt[p.Peer] = p.ended()
		for _, call := range p.Calls {
			silentAt[call.Peer] = p.ended()
		}
	}
	machines = slices.DeleteFunc(slices.Clone(machines), func(m admin.Machine) bool {
		return silentAt[m.Name].IsZero() || s.Unanswered[m.Name] != ""
	})
	found, _ := askMachines(ctx, machines, func(ctx context.Context, m admin.Machine) ([]logbook.Line, error) {
		return client.Search(ctx, m.Name, m.Address, logbook.Query{Contains: crashMessage, Limit: 1000})
	}) // the story stands without them
	for i, m := range machines {
		for _, line := range found[i] {
			known := slices.ContainsFunc(s.Logs, func(l machineLine) bool { return l.Machine == m.Name && l.Number == line.Number })
			if !known && line.Time.Sub(silentAt[m.Name]).Abs() < crashWindow {
				lines = append(lines, machineLine{m.Name, line})
			}
		}
	}
	return lines
}

// latestOfEachKind merges the machines' lists.
func latestOfEachKind(parts []failurePart) []failurePart {
	seen, latest := map[string]bool{}, []failurePart{}
	for _, p := range slices.Backward(parts) {
		kind := fmt.Sprintf("%q", slices.AppendSeq([]string{p.Route, p.Module, p.Method, p.Outcome}, fairlog.Words(p.Reason())))
		if !seen[kind] && len(latest) < recordsPerMachine {
			seen[kind], latest = true, append(latest, p)
		}
	}
	slices.Reverse(latest)
	return latest
}
