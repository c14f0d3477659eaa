package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/gateway/ledger"
)

// A browser that is given the same request twice does not send the same bytes. It draws a new boundary
// for a form, and adds validators to a GET whose answer it has cached. A fingerprint leaves both out.

var validators = []string{"If-None-Match", "If-Modified-Since"}

// ignoresValidator reports whether a header is one that the browser's cache may have added.
func (id *identity) ignoresValidator(name string) bool {
	return !id.withValidators && id.r.Method == http.MethodGet && slices.Contains(validators, name) && !slices.Contains(id.version.headers.credentials, name)
}

// sumOfForm returns a form's sum and type without its boundary. The type is "" if the body is no form,
// or if anything but a delimiter begins a line with the boundary, which would then be part of the data.
func sumOfForm(contentType string, body []byte) (sum ledger.BodySum, formType string) {
	const mediaType = "multipart/form-data"
	if !strings.HasPrefix(contentType, mediaType) {
		return sum, ""
	}
	name, parameters, err := mime.ParseMediaType(contentType)
	delimiter := "--" + parameters["boundary"]
	parts, ok := bytes.CutPrefix(body, []byte(delimiter))
	if err != nil || !ok {
		return sum, ""
	}
	hash := sha256.New()
	for part := range bytes.SplitSeq(parts, []byte("\r\n"+delimiter)) {
		if !bytes.HasPrefix(part, []byte("\r\n")) && string(bytes.TrimSpace(part)) != "--" {
			return sum, ""
		}
		hash.Write(binary.AppendUvarint(nil, uint64(len(part))))
		hash.Write(part)
	}
	delete(parameters, "boundary")
	return ledger.BodySum(hash.Sum(nil)), mime.FormatMediaType(name, parameters)
}
