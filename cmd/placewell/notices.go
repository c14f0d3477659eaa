package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
)

// showNotices gives one row to a notice that many machines share, unless each is asked for.
func showNotices(out io.Writer, notices []notice.Notice, eachMachine bool) {
	rows := notice.Group(notices)
	if eachMachine {
		rows = slices.Collect(slices.Chunk(notices, 1))
	}
	t := newTable(out, "NOTICE", "MACHINE", "ABOUT", "WHEN", "DETAIL")
	defer t.end()
	for _, row := range rows {
		n := row[0]
		machines := n.Machine
		if len(row) > 1 {
			machines += fmt.Sprintf(" and %d more", len(row)-1)
		}
		age := max(0, time.Since(n.Since)).Round(time.Second)
		when := fmt.Sprint("for ", age)
		if _, actions := notice.Count(row); actions[n.Kind] > 1 {
			when = fmt.Sprintf("%d times, last %v ago", actions[n.Kind], age)
		} else if n.Action() {
			when = fmt.Sprint(age, " ago")
		}
		about := slices.DeleteFunc([]string{n.Module, n.Route, n.Job}, func(s string) bool { return s == "" })
		t.row(n.Kind, machines, strings.Join(about, ", "), when, n.Text)
	}
}
