package auditlog

import (
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/transport/pki"
)

type state map[string][]byte

func (s state) Get(key []byte) ([]byte, io.Closer, error) {
	if s[string(key)] == nil {
		return nil, nil, pebble.ErrNotFound
	}
	return s[string(key)], io.NopCloser(nil), nil
}

func (s state) apply(writes ...records.Write) {
	for _, w := range writes {
		s[w.Key] = w.Value
	}
}

var ann = pki.Identity{Role: pki.Admin, Name: "ann"}

func (s state) begin(t *testing.T) uint64 {
	number, writes, err := Begin(s, admin.AuditEntry{Role: ann.Role, Name: ann.Name, Command: "freeze"})
	must.Pass(t, err)
	s.apply(writes...)
	return number
}

func TestPagesHoldTheLatestEntriesOnce(t *testing.T) {
	s := state{}
	for range Kept + 7 {
		s.begin(t)
	}
	next := uint64(Kept + 7)
	for page := must.Have(Page(s, 0))(t); len(page) > 0; page = must.Have(Page(s, next+1))(t) {
		for _, entry := range page {
			if entry.Number != next {
				t.Fatalf("got entry %d in place of %d", entry.Number, next)
			}
			next--
		}
	}
	if next != 7 {
		t.Errorf("the log ends above entry %d, not 7", next)
	}
}

func TestOnlyItsAuthorEndsAnEntryAndOnlyOnce(t *testing.T) {
	s := state{}
	number := s.begin(t)
	for _, other := range []pki.Identity{{Role: pki.Admin, Name: "bob"}, {Role: pki.Reader, Name: "ann"}} {
		if _, err := End(s, other, number, admin.Failed); err == nil {
			t.Errorf("%v ended another's entry", other)
		}
	}
	s.apply(must.Have(End(s, ann, number, admin.Succeeded))(t))
	if _, err := End(s, ann, number, admin.Failed); err == nil {
		t.Error("a result was changed")
	}
	if _, _, err := Begin(s, admin.AuditEntry{Command: strings.Repeat("x", admin.MaxCommandLine+1)}); err == nil {
		t.Error("a command over the limit was taken")
	}
}
