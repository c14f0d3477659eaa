package textfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"
)

func TestEverySpellingReadsTheSame(t *testing.T) {
	for _, saved := range []string{"é\n", "\ufeffé\r\n", "\xff\xfe\xe9\x00\r\x00\n\x00", "\xfe\xff\x00\xe9\x00\n"} {
		if got := string(Decode([]byte(saved))); got != "é\n" {
			t.Errorf("%q gave %q", saved, got)
		}
	}
}

func TestWhatIsMalformedIsNotMended(t *testing.T) {
	for _, saved := range []string{"\xff\xfe\x3d\xd8a\x00", "\xff\xfea\x00\x3d\xd8", "\xfe\xff\xde\x00\x00a", "\xff\xfea\x00b", "\ufeffcaf\xe9"} {
		if got := Decode([]byte(saved)); utf8.Valid(got) {
			t.Errorf("%q gave %q", saved, got)
		}
	}
	saved := "\xff\xfe" + strings.Repeat("a\x00\x3d\xd8\x00\xde\xfd\xff", 3000)
	got, err := io.ReadAll(NewReader(iotest.OneByteReader(strings.NewReader(saved))))
	if err != nil || string(got) != strings.Repeat("a😀\ufffd", 3000) {
		t.Errorf("whole pairs gave %.40q, %v", got, err)
	}
}
