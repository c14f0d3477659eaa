package agent

import (
	"fmt"
	"log/slog"

	"github.com/placewell/placewell/internal/cluster/notice"
)

// conditions holds the text of each that the watchdog has found.
type conditions map[notice.Subject]string

// notice returns one about s, whose name goes where the format has its %s.
func (s *watched) notice(kind, format string) (notice.Subject, string) {
	about := s.about
	about.Kind = kind
	return about, fmt.Sprintf(format, s.name)
}

// add keeps the same text at each tick, if two methods of a module have the condition.
func (c conditions) add(about notice.Subject, text string) {
	if other, ok := c[about]; !ok || text < other {
		c[about] = text
	}
}

func (c conditions) describe(s *watched, full bool) {
	switch {
	case s.Diverting():
		c.add(s.notice("calls_stalled", "%s have stopped finishing here, so other replicas take them"))
	case s.Stalled():
		c.add(s.notice("calls_stalled", "%s have stopped finishing, and too few other replicas do better to take them"))
	case s.Failing():
		c.add(s.notice("calls_failing", "%s all fail here and not elsewhere, so other replicas take them"))
	case s.Room() > 0:
		c.add(s.notice("calls_slow", "%s take far longer here than elsewhere, so other replicas take most of them"))
	}
	switch {
	case full:
		c.add(s.notice("calls_refused", "so many %s have not returned that more are refused"))
	case s.leaked > 0:
		c.add(s.notice("calls_leaked", "some %s have run past their route's timeout, and have not returned"))
	}
}

// show makes the board's conditions match.
func (w *Watchdog) show(found conditions) {
	for about := range w.shown {
		if _, holds := found[about]; !holds {
			w.agent.notices.Clear(about)
		}
	}
	for about, text := range found {
		if w.shown[about] != text {
			slog.Warn(text, "condition", about.Kind, "module", about.Module)
			w.agent.notices.Raise(about, text)
		}
	}
	w.shown = found
}
