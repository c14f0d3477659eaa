// Package textfile reads the files that people save, so that the editor or shell that wrote one makes no difference.
package textfile

import (
	"bytes"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns text as UTF-8 with no byte order mark, and with LF in place of CRLF.
func Decode(saved []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), saved) // the decoders replace what is malformed
	return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
}

// NewReader is Decode for a file of any size. It leaves the ends of lines as they are.
func NewReader(saved io.Reader) io.Reader {
	return transform.NewReader(saved, unicode.BOMOverride(transform.Nop))
}

// Read is os.ReadFile and then Decode.
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	return Decode(saved), err
}
