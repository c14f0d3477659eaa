package codec_test

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/placewell/placewell/internal/base/must"
)

// A signed is negative if its sign is the sentinel. Its methods drop its note, which a copy need not keep.
type signed struct {
	sign *int
	note string
}

var negative = new(int)

func (s signed) MarshalText() ([]byte, error) {
	if s.sign == negative {
		return []byte("-"), nil
	}
	return []byte("+"), nil
}

func (s *signed) UnmarshalText(text []byte) error {
	if string(text) == "-" {
		s.sign = negative
	}
	return nil
}

// A secret has methods that lose what its structure keeps, and that panic on its zero value.
type secret struct{ text *string }

func (s secret) MarshalText() ([]byte, error) { return []byte((*s.text)[:1] + "***"), nil }

func (s *secret) UnmarshalText(text []byte) error {
	s.text = new(string(text))
	return nil
}

func TestATypeThatHidesAPointerKeepsItsMeaning(t *testing.T) {
	for _, sent := range []signed{{sign: negative}, {negative, "a note"}} {
		for _, got := range bothWays(t, []signed{sent}) {
			if got[0].sign != negative {
				t.Errorf("%+v arrived without its sign", sent)
			}
		}
	}
	for _, got := range bothWays(t, []secret{{new("password")}, {}}) {
		if *got[0].text != "password" || got[1].text != nil {
			t.Errorf("a secret arrived as %q, and none as %v", *got[0].text, got[1].text)
		}
	}
}

func TestTimesInOneZoneShareItAcrossAChangeOfTheClocks(t *testing.T) {
	type stay struct {
		First, Last time.Time
	}
	first := time.Date(2027, 3, 26, 0, 0, 0, 0, must.Get(time.LoadLocation("Europe/Paris")))
	for _, got := range bothWays(t, stay{first, first.AddDate(0, 0, 4)}) {
		if got.First.AddDate(0, 0, 4) != got.Last {
			t.Error("a night in summer time is not found from one in winter time")
		}
	}
}
