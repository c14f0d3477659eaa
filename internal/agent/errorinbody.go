package agent

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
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
	// Responses may follow one another, also as events or as the parts of a multipart body. Each then begins a line.
	for len(body) > 0 {
		body = bytes.TrimPrefix(bytes.TrimSpace(body), []byte("data:"))
		var value any
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.UseNumber()
		err := decoder.Decode(&value)
		if notJSON, ok := errors.AsType[*json.SyntaxError](err); ok {
			_, body, _ = bytes.Cut(body[max(notJSON.Offset-1, 0):], []byte("\n"))
			continue
		}
		if err != nil {
			return false
		}
		body = body[decoder.InputOffset():]
		if batch, _ := value.([]any); isErrorResponse(value) || slices.ContainsFunc(batch, isErrorResponse) {
			return true
		}
	}
	return false
}

func isErrorResponse(value any) bool {
	fields, _ := value.(map[string]any)
	_, hasID := fields["id"]
	result, hasResult := fields["result"]
	if isVersion1 := len(fields) == 3 && hasID && hasResult && result == nil; isVersion1 || fields["jsonrpc"] != nil {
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
