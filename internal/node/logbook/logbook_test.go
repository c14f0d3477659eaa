package logbook

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestLinesAreWholeAndBounded(t *testing.T) {
	var out strings.Builder
	book := New(&out)
	blue, green := book.Writer(1), book.Writer(2)
	fmt.Fprint(blue, "one ")
	fmt.Fprint(green, "two\nthr")
	fmt.Fprint(blue, "whole\n")
	lines := book.Search(Query{Limit: 10})
	if len(lines) != 2 || lines[1].Text != "one whole" || lines[1].Version != 1 || out.String() != "two\none whole\n" {
		t.Fatalf("kept %+v, and copied %q", lines, out.String())
	}
	if got := book.Search(Query{After: lines[0].Number, Contains: "o", Limit: 10}); len(got) != 1 {
		t.Errorf("found %+v", got)
	}

	book.out = io.Discard
	for i := range 1000 {
		fmt.Fprintln(blue, i, strings.Repeat("x", 2*longestLine))
	}
	last := book.Search(Query{Limit: 1})[0].Text
	if book.size > capacity || len(last) != longestLine || !strings.HasPrefix(last, "999 ") {
		t.Errorf("it holds %d bytes, and the last line has %d", book.size, len(last))
	}
}

func FuzzWriter(f *testing.F) {
	f.Add([]byte("one\r\n\xff tw"), []byte("o\n\n"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var out strings.Builder
		book := New(&out)
		w := book.Writer(1)
		for _, part := range [][]byte{first, second, []byte("end\n")} {
			_, _ = w.Write(part)
		}
		if want := string(first) + string(second) + "end\n"; out.String() != want {
			t.Errorf("copied %q, want %q", out.String(), want)
		}
		for _, line := range book.Search(Query{Limit: capacity}) {
			if !utf8.ValidString(line.Text) || strings.Contains(line.Text, "\n") {
				t.Errorf("kept the line %q", line.Text)
			}
		}
	})
}
