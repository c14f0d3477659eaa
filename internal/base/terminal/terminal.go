// Package terminal keeps text from a program, a request or a file from steering the terminal that shows it.
package terminal

import (
	"fmt"
	"io"
	"unicode"
	"unicode/utf8"
)

// Writer passes text on with each control character but newline and tab spelled out, as in \u001b.
// JSON keeps its meaning, since that is its own escape. Each Write must hold whole characters.
type Writer struct{ To io.Writer }

func (w Writer) Write(text []byte) (int, error) {
	safe := make([]byte, 0, len(text))
	for _, r := range string(text) { // a byte that is not UTF-8 becomes U+FFFD
		if r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control) {
			safe = fmt.Appendf(safe, `\u%04x`, r)
		} else {
			safe = utf8.AppendRune(safe, r)
		}
	}
	if _, err := w.To.Write(safe); err != nil {
		return 0, err
	}
	return len(text), nil
}
