package settings

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/base/redact"
)

const (
	// longestAlone is the length of the longest value that is likely to be part of an unrelated number, address or name.
	longestAlone = 3
	// longestByChance is the length of the longest value that is likely to be part of an unrelated word.
	longestByChance = 6
)

// userInfo finds the password in "user:password@host", with or without a scheme before it.
var userInfo = regexp.MustCompile(`^(?:\w+://)?[^:/@\s]*:(\S+)@`)

// noteValues records each way in which an error may spell the values under one setting.
func noteValues(names map[string]string, name string, value any) {
	var spellings []string
	switch v := value.(type) {
	case map[string]any:
		for _, each := range v {
			noteValues(names, name, each)
		}
	case []any:
		for _, each := range v {
			noteValues(names, name, each)
		}
	case int64, float64:
		spellings = []string{fmt.Sprint(v)}
	case string:
		quoted := strconv.Quote(v)
		spellings = []string{v, strings.TrimSpace(v), quoted[1 : len(quoted)-1], url.QueryEscape(v)}
		if match := userInfo.FindStringSubmatch(v); match != nil {
			decoded, _ := url.PathUnescape(match[1]) // if it is malformed, nothing can have decoded it
			spellings = append(spellings, match[1], decoded)
			// A parser cuts a password at a delimiter that was not escaped, and quotes a part.
			spellings = append(spellings, strings.FieldsFunc(match[1], func(r rune) bool { return strings.ContainsRune(":/?#[]@%", r) })...)
		}
	}
	for _, spelling := range spellings {
		if spelling != "" && (names[spelling] == "" || name < names[spelling]) {
			names[spelling] = name
		}
	}
}

// A secret is one spelling of a setting's value.
type secret struct{ spelling, setting string }

// secretsOf returns those of a file, longest first.
func secretsOf(file map[string]any) (secrets []secret) {
	names := map[string]string{}
	for module, value := range file {
		table, _ := value.(map[string]any)
		for key, value := range table {
			noteValues(names, module+"."+key, value)
		}
	}
	for spelling, setting := range names {
		secrets = append(secrets, secret{spelling, setting})
	}
	slices.SortFunc(secrets, func(a, b secret) int { return len(b.spelling) - len(a.spelling) })
	return secrets
}

// These find the rest of a word around a value. A part may also be a digit, or be joined by a dot.
var (
	endsInLetter, startsWithLetter = regexp.MustCompile(`\pL$`), regexp.MustCompile(`^\pL`)
	endsInPart, startsWithPart     = regexp.MustCompile(`[\pL\d]\.?$`), regexp.MustCompile(`^\.?[\pL\d]`)
)

// at reports whether the secret starts at text[i]. A short one does not count inside a
// longer word, as "prod" in "products" or 10 in "10.0.0.1".
func (s secret) at(text string, i int) bool {
	if !strings.HasPrefix(text[i:], s.spelling) {
		return false
	}
	before, after := text[:i], text[i+len(s.spelling):]
	switch {
	case len(s.spelling) <= longestAlone:
		return !endsInPart.MatchString(before[max(i-2, 0):]) && !startsWithPart.MatchString(after)
	case len(s.spelling) <= longestByChance:
		return !endsInLetter.MatchString(before[max(i-1, 0):]) && !startsWithLetter.MatchString(after)
	}
	return true
}

// HideText returns a program's text without the values of its settings, or any credential.
func (v *Values) HideText(text string) string {
	var shown strings.Builder
	for i := 0; i < len(text); {
		if found := slices.IndexFunc(v.secrets, func(s secret) bool { return s.at(text, i) }); found >= 0 {
			shown.WriteString("[value of " + v.secrets[found].setting + "]")
			i += len(v.secrets[found].spelling)
		} else {
			shown.WriteByte(text[i])
			i++
		}
	}
	return redact.Credentials(shown.String())
}

// Hide is HideText for an error, which may be nil. The result still matches what err does.
func (v *Values) Hide(err error) error {
	if err == nil {
		return nil
	}
	if text := v.HideText(err.Error()); text != err.Error() {
		return hidden{err, text}
	}
	return err
}

type hidden struct {
	cause error
	text  string
}

func (h hidden) Error() string { return h.text }
func (h hidden) Unwrap() error { return h.cause }
