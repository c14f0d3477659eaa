package logbook

import (
	"fmt"
	"io"
	"strings"
	"testing"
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
