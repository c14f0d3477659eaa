// Package textfile reads the files that people save, so that the editor or shell that wrote one makes no difference.
package textfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// Decode returns text as UTF-8 with no byte order mark, and with LF in place of CRLF. What is malformed stays so, for its parser to refuse.
func Decode(saved []byte) []byte {
	text, _ := io.ReadAll(NewReader(bytes.NewReader(saved))) // Reading from memory does not fail.
	return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
}

// NewReader is Decode for a file of any size. It leaves the ends of lines as they are.
func NewReader(saved io.Reader) io.Reader {
	in := bufio.NewReader(saved)
	start, _ := in.Peek(len(utf8Mark)) // The first Read meets any error again.
	for mark, order := range map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian} {
		if bytes.HasPrefix(start, []byte(mark)) {
			_, _ = in.Discard(len(mark))
			return transform.NewReader(in, fromUTF16{order: order})
		}
	}
	if string(start) == utf8Mark {
		_, _ = in.Discard(len(utf8Mark))
	}
	return in
}

const utf8Mark = "\ufeff"

// fromUTF16 stands in for the library's decoder, which would turn half of a surrogate pair into U+FFFD and so hide it.
type fromUTF16 struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (t fromUTF16) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for read < len(src) {
		rest := src[read:]
		switch {
		case len(rest) < 4 && !atEOF:
			return written, read, transform.ErrShortSrc
		case len(dst)-written < utf8.UTFMax:
			return written, read, transform.ErrShortDst
		}
		r, size := t.decode(rest)
		if read += size; utf8.ValidRune(r) {
			written += utf8.EncodeRune(dst[written:], r)
		} else {
			dst[written] = 0xff // No UTF-8 has this byte.
			written++
		}
	}
	return written, read, nil
}

// decode returns a rune that is not valid for half of a pair, or of a unit.
func (t fromUTF16) decode(src []byte) (_ rune, size int) {
	if len(src) < 2 {
		return -1, len(src)
	}
	first := rune(t.order.Uint16(src))
	if len(src) >= 4 {
		if paired := utf16.DecodeRune(first, rune(t.order.Uint16(src[2:]))); paired != utf8.RuneError {
			return paired, 4
		}
	}
	return first, 2
}

// Read is os.ReadFile and then Decode.
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	return Decode(saved), err
}
