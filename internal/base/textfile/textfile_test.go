package textfile

import "testing"

func TestEverySpellingReadsTheSame(t *testing.T) {
	for _, saved := range []string{"é\n", "\ufeffé\r\n", "\xff\xfe\xe9\x00\r\x00\n\x00", "\xfe\xff\x00\xe9\x00\n"} {
		if got := string(Decode([]byte(saved))); got != "é\n" {
			t.Errorf("%q gave %q", saved, got)
		}
	}
}
