package codec

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

// A test cannot hide the host's own database from package time.
func TestEveryProgramCarriesTheZoneDatabase(t *testing.T) {
	if deps := must.Have(exec.Command("go", "list", "-deps", ".").Output())(t); !strings.Contains(string(deps), "\ntime/tzdata\n") {
		t.Error("time/tzdata is not linked")
	}
}

func TestAZoneWhoseRulesTheReceiverLacksDoesNotChange(t *testing.T) {
	// RFC 8536: a header, the counts for one transition, two types and four characters, and then those.
	rules := "TZif" + strings.Repeat("\x00", 16+12) + "\x00\x00\x00\x01\x00\x00\x00\x02\x00\x00\x00\x04" +
		"\x10\x00\x00\x00\x01" + "\x00\x00\x00\x00\x00\x00" + "\x00\x00\x0e\x10\x00\x02" + "A\x00B\x00"
	if _, err := appendLocation(nil, must.Have(time.LoadLocationFromTZData("Ship/Larkspur", []byte(rules)))(t)); !errors.Is(err, errNoSuchZone) {
		t.Errorf("sending it gave %v", err)
	}
	if _, err := decodeLocation(zone{zoneNamed, 3600, "Ship/Larkspur"}.append(nil)); !errors.Is(err, errNoSuchZone) {
		t.Errorf("receiving it gave %v", err)
	}
	other := must.Have(time.LoadLocationFromTZData("Asia/Tokyo", []byte(rules)))(t)
	if _, err := decodeLocation(zone{zoneNamed, digestOfRules(other), "Asia/Tokyo"}.append(nil)); !errors.Is(err, errNoSuchZone) {
		t.Errorf("a zone with other rules gave %v", err)
	}
	sent := time.Date(2027, 1, 9, 12, 0, 0, 0, other)
	if got := must.Have(decodeTime(must.Get(appendTime(nil, sent))))(t); got.Hour() != sent.Hour() || !got.Equal(sent) {
		t.Errorf("%v arrived as %v", sent, got)
	}
}
