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

func TestAnErrorOutlastsChatterAndAFloodOfOtherErrors(t *testing.T) {
	book := New(io.Discard)
	w := book.Writer(4)
	const rare = `2027/01/06 05:00:00 WARN request failed request_id=r-1 error="the disk is on fire"`
	fmt.Fprintln(w, rare)
	for i := range 100_000 {
		fmt.Fprintln(w, "INFO served request", i)
		fmt.Fprintf(w, "2027/01/06 05:00:01 WARN request failed request_id=f-%d error=\"the bank is down\"\n", i)
	}
	if got := book.Search(Query{Contains: "r-1", Limit: 10}); len(got) != 1 || got[0].Text != rare || got[0].Version != 4 {
		t.Errorf("found %+v", got)
	}
	if got := book.Search(Query{After: 1, Contains: "r-1", Limit: 10}); len(got) != 0 {
		t.Errorf("after it, found %+v", got)
	}
	got := book.Search(Query{Contains: "bank", Limit: 20_000})
	for i := 1; i < len(got); i++ {
		if got[i].Number != got[i-1].Number+2 {
			t.Fatalf("line %d follows line %d", got[i].Number, got[i-1].Number)
		}
	}
	if len(got) != 20_000 {
		t.Errorf("found %d lines of the flood", len(got))
	}
}
