package client

import (
	"bytes"
	"hash/maphash"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A gateway looks for a hot key in no more of a query or a body than this.
const maxParts, partedBytes = 24, 1 << 10

var partSeed = maphash.MakeSeed()

// A part is something in a request that may name its caller or a key. The hash of its value covers its name too.
type part struct{ name, value uint64 }

// partsOf returns a request's headers, the parameters of its query and the fields of its body, and last a part that says which of those it has.
func partsOf(r *http.Request, body []byte) (parts []part) {
	var names uint64
	add := func(place, name, value string) {
		p := part{maphash.Comparable(partSeed, [...]string{place, name}), maphash.Comparable(partSeed, [...]string{place, name, value})}
		parts, names = append(parts, p), names+p.name
	}
	for name, values := range r.Header {
		if name != KeyHeader && name != RetryHeader {
			add("header", name, strings.Join(values, ","))
		}
	}
	parameters := strings.FieldsFunc(r.URL.RawQuery, func(c rune) bool { return c == '&' })
	for _, parameter := range parameters[:min(len(parameters), maxParts)] {
		name, value, _ := strings.Cut(parameter, "=")
		add("query", name, value)
	}
	// These are where JSON, XML and forms end their fields, and where binary formats end their text.
	fields := bytes.FieldsFunc(body, func(c rune) bool { return c < ' ' || c == utf8.RuneError || strings.ContainsRune(",&{}[]<>", c) })
	for i, field := range fields[:min(len(fields), maxParts)] {
		add("body", strconv.Itoa(i), string(field))
	}
	return append(parts, part{value: names})
}
