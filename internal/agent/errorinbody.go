package agent

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
)

// GraphQL and JSON-RPC report errors under the status 200, and their libraries give the program no say in that.
// An Atomic route holds its whole response, so it can read those errors where the two specifications put them.

var gzipMagic = []byte{0x1f, 0x8b}

// keepBodyReadable removes a request's offers of the encodings that would hide such an error.
func keepBodyReadable(h http.Header) {
	const name = "Accept-Encoding"
	if h[name] == nil {
		return
	}
	offers := slices.DeleteFunc(strings.Split(strings.Join(h[name], ","), ","), func(offer string) bool {
		encoding, _, _ := strings.Cut(offer, ";")
		return !strings.EqualFold(strings.TrimSpace(encoding), "gzip")
	})
	h.Set(name, strings.TrimSpace(append(offers, "identity")[0]))
}

// hasErrorInBody reports whether a body is a GraphQL or JSON-RPC response with an error, or a batch that has one.
func hasErrorInBody(body []byte) bool {
	if bytes.HasPrefix(body, gzipMagic) {
		body = gunzip(body)
	}
	if !bytes.Contains(body, []byte(`"error`)) {
		return false
	}
	var batch []json.RawMessage
	if json.Unmarshal(body, &batch) != nil {
		return isErrorResponse(body)
	}
	return slices.ContainsFunc(batch, isErrorResponse)
}

func isErrorResponse(text json.RawMessage) bool {
	var fields map[string]any
	if json.Unmarshal(text, &fields) != nil {
		return false
	}
	if fields["jsonrpc"] != nil {
		return fields["error"] != nil
	}
	errs, _ := fields["errors"].([]any)
	delete(fields, "data")
	delete(fields, "extensions")
	return len(errs) > 0 && len(fields) == 1
}

// gunzip returns nil if the data cannot be read.
func gunzip(zipped []byte) []byte {
	unzipped, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return nil
	}
	data, err := io.ReadAll(unzipped)
	if err != nil {
		return nil
	}
	return data
}
