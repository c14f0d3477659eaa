package auditlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"sync"

	"github.com/placewell/placewell/internal/base/durable"
)

// spoolReserve is the room that a spool holds from its server's start, so that a full disk does not prevent a backup.
const spoolReserve = 64 << 10

// A spool keeps on a server's disk the reports that the managers have yet to log. Its file has one on each line, and
// blank lines for room. It is written in place, and a line is blanked only once every report has been logged.
type spool struct {
	path string

	mu sync.Mutex
	// used is the length of the file before its blank end, and unlogged counts the reports there that are still needed.
	used, unlogged int
}

// openSpool returns the reports that an earlier run has left. Some may have been logged already.
func openSpool(path string) (*spool, []Report, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	var left []Report
	for line := range bytes.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' }) {
		var report Report
		if json.Unmarshal(line, &report) == nil { // The deed of a torn line was never done.
			left = append(left, report)
		}
	}
	s := &spool{path: path, used: len(bytes.TrimRight(text, "\n")), unlogged: len(left)}
	if len(text) < spoolReserve {
		_ = s.write(blank(spoolReserve-len(text)), len(text), false) // If the disk is full already, add says so.
	}
	return s, left, nil
}

// add makes a report durable. If it returns nil, logged must be called once the managers have that.
func (s *spool) add(report Report) error {
	line, err := json.Marshal(report)
	if err != nil {
		return err
	}
	line = append(blank(1), append(line, '\n')...)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.write(line, s.used, true); err != nil {
		return err
	}
	s.used, s.unlogged = s.used+len(line), s.unlogged+1
	return nil
}

func (s *spool) logged() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unlogged--; s.unlogged == 0 && s.write(blank(s.used), 0, true) == nil {
		s.used = 0
	}
}

func (s *spool) write(data []byte, at int, durably bool) error {
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, int64(at)); err == nil && durably {
		err = errors.Join(file.Sync(), durable.Names(s.path))
	}
	return errors.Join(err, file.Close())
}

func blank(size int) []byte { return bytes.Repeat([]byte{'\n'}, size) }
