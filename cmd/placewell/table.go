package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"
)

// table prints aligned columns, and nothing at all if it gets no row.
type table struct {
	out    *tabwriter.Writer
	header []any
}

func newTable(out io.Writer, header ...any) *table {
	return &table{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), header}
}

func (t *table) row(cells ...any) {
	if header := t.header; header != nil {
		t.header = nil
		t.row(header...)
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.out, strings.Join(texts, "\t"))
}

func (t *table) end() {
	if t.header == nil {
		fmt.Fprintln(t.out)
		t.out.Flush()
	}
}

// printable keeps text from a program on one line, so that it cannot pass for a row of the command's own.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}
