package logbook

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/fairlog"
	"github.com/placewell/placewell/internal/base/field"
)

// troubleCapacity bounds the bytes of the warnings and errors that are kept beyond the latest lines.
const troubleCapacity = 4 << 20

// troubleMarks are how slog, other loggers and Go's runtime spell trouble.
var troubleMarks = bytes.Fields([]byte(`WARN ERROR warn error panic fatal`))

func isTrouble(text []byte) bool {
	return slices.ContainsFunc(troubleMarks, func(mark []byte) bool { return bytes.Contains(text, mark) })
}

// keepTrouble is called with b.mu held.
func (b *Book) keepTrouble(line Line) {
	b.scratch = append(field.AppendUints(b.scratch[:0], line.Number, uint64(line.Time.UnixNano()), line.Version), line.Text...)
	b.troubles.Add(b.scratch, line.Text)
}

// searchTroubles returns the last q.Limit lines that match and come before a number, oldest first.
func searchTroubles(kinds []fairlog.Kind, q Query, before uint64) (found []Line) {
	contains := []byte(q.Contains)
	for _, kind := range kinds {
		for record := range kind.Records {
			in := field.Read(record)
			number, at, version, text := in.Uint(), in.Uint(), in.Uint(), in.Rest()
			if number > q.After && number < before && bytes.Contains(text, contains) && q.matches(string(text)) {
				found = append(found, Line{number, time.Unix(0, int64(at)), version, string(text)})
			}
		}
	}
	slices.SortFunc(found, func(a, b Line) int { return cmp.Compare(a.Number, b.Number) })
	return found[max(0, len(found)-q.Limit):]
}
