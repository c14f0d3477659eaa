package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

func showFailures(out io.Writer, s failureStory) {
	if s.RequestID == "" {
		showKinds(out, s.Parts)
	} else if len(s.Parts) > 0 {
		showRequest(out, s.Parts)
	}
	for _, line := range s.Logs {
		fmt.Fprintf(out, "log of %s: %s\n", printable(line.Machine), printable(line.Text))
	}
	if names := slices.Sorted(maps.Keys(s.Unanswered)); len(names) > 0 {
		fmt.Fprintf(out, "\nparts may be missing, since these machines did not answer: %s\n", someOf(names))
		fmt.Fprintf(out, "%s: %s\n", printable(names[0]), printable(s.Unanswered[names[0]]))
	}
}

// someOf joins the first few of a list.
func someOf(names []string) string {
	text := printable(strings.Join(names[:min(len(names), shortList)], " "))
	if len(names) > shortList {
		text += fmt.Sprintf(" and %d more", len(names)-shortList)
	}
	return text
}

func showKinds(out io.Writer, parts []failurePart) {
	if len(parts) == 0 {
		fmt.Fprintln(out, "no machine that answered remembers a failure")
	}
	t := newTable(out, "LATEST", "REQUEST", "ROUTE", "WHERE", "OUTCOME", "CAUSE")
	defer t.end()
	for _, p := range parts {
		t.row(p.ended().Format(time.DateTime), p.RequestID, p.Route, p.where(), p.result(), fmt.Sprintf("%.120s", p.Reason()))
	}
}

// showRequest gives a summary, and then each part. A caller that retries under one ID has several gateways' parts.
func showRequest(out io.Writer, parts []failurePart) {
	var versions, machines, modules []string
	note := func(list *[]string, names ...string) {
		for _, name := range names {
			if name != "" && name != "0" && !slices.Contains(*list, name) {
				*list = append(*list, name)
			}
		}
	}
	// The outermost process has the whole chain of wrapped errors. If the handler's gave no answer,
	// a method knows only that it was abandoned.
	var cause string
	outermostFirst := slices.Clone(parts)
	slices.Reverse(outermostFirst)
	slices.SortStableFunc(outermostFirst, func(a, b failurePart) int { return cmp.Compare(a.depth(), b.depth()) })
	for _, p := range outermostFirst {
		note(&versions, fmt.Sprint(p.Version))
		note(&machines, p.Machine, p.Peer)
		note(&modules, p.Module)
		for _, call := range slices.Backward(p.Calls) {
			note(&machines, call.Peer)
			note(&modules, call.Module)
		}
		if p.depth() == 1 || p.depth() == 2 && outermostFirst[0].Peer == "" {
			cause = cmp.Or(cause, p.Reason())
		}
	}
	first := outermostFirst[0]
	t := &table{out: newTable(out).out}
	t.row("request", first.RequestID)
	t.row("route", cmp.Or(first.Route, "none"))
	t.row("outcome", first.result())
	t.row("version", cmp.Or(someOf(versions), "none"))
	t.row("machines", someOf(machines))
	t.row("modules", cmp.Or(someOf(modules), "none that is known"))
	t.row("cause", cmp.Or(cause, first.Reason(), "the handler chose this status, and no call of its failed"))
	t.end()
	for _, p := range outermostFirst {
		p.show(out)
	}
}

func (p failurePart) show(out io.Writer) {
	line := func(format string, args ...any) { fmt.Fprintln(out, printable(fmt.Sprintf(format, args...))) }
	line("%s  %s on %s: %s", p.ended().Format("2006-01-02 15:04:05.000"), p.where(), p.Machine, p.result())
	if p.Module == "" {
		line("    %s, after %v", p.Path, time.Duration(p.TookMicros)*time.Microsecond)
	}
	if p.Key != "" {
		line("    Idempotency-Key: %s", p.Key)
	}
	if p.Cause != "" {
		line("    %s", p.Cause)
	}
	if p.Peer != "" {
		line("    no answer from %s", p.Peer)
	}
	for _, call := range slices.Backward(p.Calls) {
		where := "in this process"
		if call.Peer != "" {
			where = "with no answer from " + call.Peer
		} else if call.Remote {
			where = "in another process"
		}
		line("    call of %s, %s: %s", call.Method, where, call.Error)
	}
	line("")
}

func (p failurePart) ended() time.Time { return time.UnixMicro(p.EndedMicros) }

// depth is 0 for a gateway's part, 1 for a handler's and 2 for a method's.
func (p failurePart) depth() int { return min(len(p.Module), 1) + min(len(p.Method), 1) }

func (p failurePart) where() string {
	return [...]string{"gateway", "handler of " + p.Module, p.Method}[p.depth()]
}

func (p failurePart) result() string {
	if p.Status == 0 {
		return p.Outcome
	}
	return fmt.Sprintf("%s, status %d", p.Outcome, p.Status)
}
