package settings

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/placewell/placewell/internal/base/textfile"
)

// A file that has the line below, before its first table, holds no secret's value. It names each as "${secret:NAME}".
// The managers put the values in and take the line out, so a program reads an ordinary file, whatever its library.
const apartKey, apartValue = "secrets", "apart"

// ApartLine declares that a file's secrets are set apart.
const ApartLine = apartKey + ` = "` + apartValue + `"`

const referenceStart = "${secret:"

var secretName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// errUnresolved is for a program that reads such a file by itself.
var errUnresolved = errors.New("settings: only a cluster can fill in a file with " + ApartLine + "; to run the program alone, give it a file that has the values")

var errMisnamed = errors.New("a text that names a secret must be " + referenceStart + "NAME} and nothing else")

// CheckSecretName returns an error unless a file could name a secret so. The error does not quote the name, which may be a value given by mistake.
func CheckSecretName(name string) error {
	if !secretName.MatchString(name) {
		return errors.New("a secret's name has 1 to 64 letters, digits or _.- and begins with a letter or digit")
	}
	return nil
}

// likeReference matches the start of a text that names a secret, even with a slip in it.
var likeReference = regexp.MustCompile(`(?i)\$\{\s*secrets?\s*[:.]`)

// CheckReferences refuses a file, as its author wrote it, in which the name of a secret would become a value.
func CheckReferences(file []byte) (problem error) {
	apart := Apart(file)
	ReplaceTexts(file, func(_ []string, text string) string {
		switch {
		case !likeReference.MatchString(text):
		case !apart:
			problem = fmt.Errorf("a text names a secret as %sNAME}, so the file must begin with the line %s", referenceStart, ApartLine)
		case !strings.HasPrefix(text, referenceStart):
			problem = errMisnamed
		}
		return text
	})
	return problem
}

// Named returns the secrets that a file names.
func Named(file []byte) (names []string) {
	_, _ = Resolve(file, func(name string) (string, error) { // A deploy reports what is wrong with the file.
		names = append(names, name)
		return "", nil
	})
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// Apart reports whether a file declares that its secrets are set apart.
func Apart(file []byte) bool {
	_, end := apartLineIn(textfile.Decode(file))
	return end > 0
}

// apartLineIn returns where the declaration lies, or zeros.
func apartLineIn(text []byte) (start, end uint32) {
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression() && parser.Expression().Kind == unstable.KeyValue; {
		line := parser.Expression()
		if value := line.Value(); slices.Equal(keyOf(line), []string{apartKey}) && value.Kind == unstable.String && string(value.Data) == apartValue {
			key := line.Key()
			key.Next()
			return key.Node().Raw.Offset, value.Raw.Offset + value.Raw.Length
		}
	}
	return 0, 0
}

// Resolve returns the file that a program reads, given the value of each secret. A file whose secrets are not apart stays as it is.
func Resolve(file []byte, secret func(name string) (string, error)) ([]byte, error) {
	text := textfile.Decode(file)
	start, end := apartLineIn(text)
	if end == 0 {
		return file, nil
	}
	var problems []error
	resolved := ReplaceTexts(slices.Concat(text[:start], text[end:]), func(_ []string, given string) string {
		if !strings.Contains(given, referenceStart) {
			return given
		}
		name, starts := strings.CutPrefix(given, referenceStart)
		name, ends := strings.CutSuffix(name, "}")
		if !starts || !ends || CheckSecretName(name) != nil {
			// Only a whole value is hidden in logs.
			problems = append(problems, errMisnamed)
			return given
		}
		value, err := secret(name)
		problems = append(problems, err)
		return value
	})
	if len(resolved) > MaxSize {
		problems = append(problems, fmt.Errorf("with their secrets, the settings are larger than %d bytes", MaxSize))
	}
	return resolved, errors.Join(problems...)
}

// ReplaceTexts returns a file in which each string and each key is what replace makes of it, and every other byte stays.
// Replace is given the path of a string, which is nil in a list and for a key. What follows a syntax error stays too.
func ReplaceTexts(file []byte, replace func(path []string, text string) string) []byte {
	r := replacer{text: textfile.Decode(file), replace: replace}
	var parser unstable.Parser
	table, lists := []string{}, [][]string{}
	for parser.Reset(r.text); parser.NextExpression(); {
		line := parser.Expression()
		if line.Kind == unstable.KeyValue {
			r.entry(line, table)
			continue
		}
		r.keys(line)
		if table = keyOf(line); line.Kind == unstable.ArrayTable {
			lists = append(lists, table)
		}
		if slices.ContainsFunc(lists, func(list []string) bool { return slices.Equal(list, table[:min(len(list), len(table))]) }) {
			table = nil
		}
	}
	r.result.Write(r.text[r.copied:])
	return r.result.Bytes()
}

type replacer struct {
	text    []byte
	replace func(path []string, text string) string
	// result has the first copied bytes of text, with their replacements.
	result bytes.Buffer
	copied uint32
}

func (r *replacer) entry(entry *unstable.Node, table []string) {
	r.keys(entry)
	if table != nil {
		table = slices.Concat(table, keyOf(entry))
	}
	r.value(entry.Value(), table)
}

func (r *replacer) keys(node *unstable.Node) {
	for parts := node.Key(); parts.Next(); {
		r.swap(parts.Node(), nil)
	}
}

func (r *replacer) value(value *unstable.Node, path []string) {
	switch value.Kind {
	case unstable.String:
		r.swap(value, path)
	case unstable.InlineTable:
		for entries := value.Children(); entries.Next(); {
			r.entry(entries.Node(), path)
		}
	case unstable.Array:
		for items := value.Children(); items.Next(); {
			r.value(items.Node(), nil)
		}
	}
}

func (r *replacer) swap(node *unstable.Node, path []string) {
	text := r.replace(path, string(node.Data))
	if text == string(node.Data) {
		return
	}
	// A string of JSON is one of TOML too, except that it may hold the control character DEL.
	quoted, _ := json.Marshal(text) // A string always encodes.
	r.result.Write(r.text[r.copied:node.Raw.Offset])
	r.result.Write(bytes.ReplaceAll(quoted, []byte{0x7f}, []byte(`\u007f`)))
	r.copied = node.Raw.Offset + node.Raw.Length
}
