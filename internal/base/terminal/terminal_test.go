package terminal

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestControlsAreSpelledOut(t *testing.T) {
	var out strings.Builder
	fmt.Fprint(Writer{&out}, "é\t\x1b[2J\r\a\u009b\x9b\u202e\n")
	if want := "é\t" + `\u001b[2J\u000d\u0007\u009b` + "\ufffd" + `\u202e` + "\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}

func TestJSONKeepsItsMeaning(t *testing.T) {
	const text = "\\\x7f\u009b\x1b\u202e"
	var out strings.Builder
	var back string
	if json.NewEncoder(Writer{&out}).Encode(text) != nil || json.Unmarshal([]byte(out.String()), &back) != nil || back != text {
		t.Errorf("%s came back as %q", out.String(), back)
	}
}
