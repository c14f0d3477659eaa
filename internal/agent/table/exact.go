package table

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"
)

// This file spells any item of CBOR in JSON, and reads it back byte for byte, with no help from a type. A string is text, a
// number with a point or an exponent is a float64, and an object is a map in that order. Any other item is {"$cbor": base64}.
// That includes a whole float, since tools such as jq rewrite 20.0 as 20.

const (
	rawMember = "$cbor"
	// rawName begins the name of a map's key that is spelled in base64.
	rawName = rawMember + ":"
)

// exactJSON spells an item that is well formed.
func exactJSON(item []byte) json.RawMessage {
	if text, ok := plainJSON(item); ok {
		return text
	}
	return fmt.Appendf(nil, `{%q:%q}`, rawMember, base64.StdEncoding.EncodeToString(item))
}

// plainJSON spells an item, unless its outermost part needs base64.
func plainJSON(item []byte) (text []byte, ok bool) {
	major := item[0] & cborMajor
	if major == cborArray || major == cborMap {
		return plainCollection(item, major)
	}
	var value any
	if major == cborBytes || major == cborTag || decoding.Unmarshal(item, &value) != nil {
		return nil, false
	}
	if f, isFloat := value.(float64); isFloat && f == math.Trunc(f) {
		return nil, false
	}
	text, err := json.Marshal(value)
	if err != nil {
		return nil, false
	}
	parsed, err := parseStrictly(text)
	if err != nil {
		return nil, false
	}
	again, err := appendExact(nil, parsed)
	return text, err == nil && bytes.Equal(again, item)
}

func plainCollection(item []byte, major byte) (text []byte, ok bool) {
	d := decoder{data: item}
	n, err := d.head(major)
	if err != nil || len(item)-len(d.data) != len(appendHead(nil, major, uint64(n))) {
		return nil, false
	}
	members, names := make([][]byte, n), map[string]bool{rawMember: true}
	for i := range members {
		if major == cborMap {
			start := d.data
			name, err := d.name()
			if err != nil || !utf8.Valid(name) || names[string(name)] || !bytes.HasPrefix(start, appendText(nil, name)) {
				return nil, false
			}
			names[string(name)] = true
			members[i], _ = json.Marshal(string(name)) // A string always encodes.
			members[i] = append(members[i], ':')
		}
		value, err := d.item()
		if err != nil {
			return nil, false
		}
		members[i] = append(members[i], exactJSON(value)...)
	}
	if major == cborMap {
		return slices.Concat([]byte("{"), bytes.Join(members, []byte(",")), []byte("}")), true
	}
	return slices.Concat([]byte("["), bytes.Join(members, []byte(",")), []byte("]")), true
}

// appendExact reverses exactJSON, given what parseStrictly makes of that.
func appendExact(buf []byte, plain any) (_ []byte, err error) {
	switch plain := plain.(type) {
	case string:
		return appendText(buf, plain), nil
	case json.Number:
		return appendNumber(buf, plain)
	case []any:
		buf = appendHead(buf, cborArray, uint64(len(plain)))
		for i := 0; i < len(plain) && err == nil; i++ {
			buf, err = appendExact(buf, plain[i])
		}
		return buf, err
	case *object:
		if encoded, isRaw := plain.values[rawMember]; isRaw {
			text, _ := encoded.(string)
			if len(plain.names) > 1 {
				return nil, fmt.Errorf("an object with %q may have no other member", rawMember)
			}
			return appendRaw(buf, text)
		}
		buf = appendHead(buf, cborMap, uint64(len(plain.names)))
		for i := 0; i < len(plain.names) && err == nil; i++ {
			buf, err = appendExact(appendText(buf, plain.names[i]), plain.values[plain.names[i]])
		}
		return buf, err
	}
	item, err := cbor.Marshal(plain) // It is null or a boolean.
	return append(buf, item...), err
}

func appendNumber(buf []byte, number json.Number) ([]byte, error) {
	if n, isInteger := new(big.Int).SetString(string(number), 10); isInteger {
		item, err := cbor.Marshal(n)
		return append(buf, item...), err
	}
	f, err := number.Float64()
	return binary.BigEndian.AppendUint64(append(buf, cborFloat64), math.Float64bits(f)), err
}

func appendRaw(buf []byte, encoded string) ([]byte, error) {
	item, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || decoding.Wellformed(item) != nil {
		return nil, fmt.Errorf("%.80q is not one item of CBOR in base64", encoded)
	}
	return append(buf, item...), nil
}

// bytesName matches the name that plainName gives a key of bytes.
var bytesName = regexp.MustCompile(`^h'((?:[0-9a-f]{2})*)'$`)

// appendExactName appends the key of a type that marshals itself, which is text or bytes. It appends nothing for a name that begins with rawName.
func appendExactName(buf []byte, name string) []byte {
	if match := bytesName.FindStringSubmatch(name); match != nil {
		data, _ := hex.DecodeString(match[1]) // The pattern has checked it.
		return appendBytes(buf, data)
	}
	if strings.HasPrefix(name, rawName) {
		return buf
	}
	return appendText(buf, storedText(name))
}

func appendBytes(buf, data []byte) []byte {
	return append(appendHead(buf, cborBytes, uint64(len(data))), data...)
}
