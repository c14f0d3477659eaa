package redact

import (
	"encoding/json"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/placewell/placewell/internal/base/textfile"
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
		inJSON, _ := json.Marshal(v) // A string always encodes.
		spellings = []string{v, strings.TrimSpace(v), quoted[1 : len(quoted)-1], string(inJSON[1 : len(inJSON)-1]), url.QueryEscape(v), url.PathEscape(v)}
		// A crash report indents the lines of its message, and a report may keep only the first.
		for line := range strings.Lines(v) {
			if line = strings.TrimSpace(line); len(line) > longestByChance {
				spellings = append(spellings, line)
			}
		}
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

// A secret is one spelling of a setting's value, and what is shown in its place.
type secret struct{ spelling, shown string }

// Settings hides the values of one version's settings. It is safe for concurrent use.
type Settings struct {
	// secrets lists the spellings by their first byte, longest first.
	secrets [256][]secret
	longest int
}

// ParseSettings is SettingsOf for the text of a file. One that is not valid has no values, since no process starts with it.
func ParseSettings(text []byte) *Settings {
	var file map[string]any
	if toml.Unmarshal(textfile.Decode(text), &file) != nil {
		return new(Settings)
	}
	return SettingsOf(file)
}

// SettingsOf returns the settings of a decoded TOML file, which has a table for each module.
func SettingsOf(file map[string]any) *Settings {
	names := map[string]string{}
	for module, value := range file {
		table, _ := value.(map[string]any)
		for key, value := range table {
			noteValues(names, module+"."+key, value)
		}
	}
	s := new(Settings)
	add := func(spelling, shown string) {
		s.secrets[spelling[0]] = append(s.secrets[spelling[0]], secret{spelling, shown})
		s.longest = max(s.longest, len(spelling))
	}
	replacements := map[string]bool{}
	for spelling, setting := range names {
		shown := "[value of " + setting + "]"
		add(spelling, shown)
		replacements[shown] = true
	}
	for shown := range replacements { // A text may be hidden twice, and a setting's name may hold a value.
		add(shown, shown)
	}
	for _, secrets := range s.secrets {
		slices.SortFunc(secrets, func(a, b secret) int { return len(b.spelling) - len(a.spelling) })
	}
	return s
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
func (s *Settings) HideText(text string) string { return s.hideUpTo(text, len(text)) }

// HideStart is HideText for about the first limit bytes of a text. A value that begins among those is hidden, wherever it ends.
func (s *Settings) HideStart(text []byte, limit int) string {
	return s.hideUpTo(string(text[:min(len(text), limit+s.longest+1)]), limit)
}

func (s *Settings) hideUpTo(text string, limit int) string {
	var shown strings.Builder
	for i := 0; i < min(len(text), limit); {
		candidates := s.secrets[text[i]]
		if found := slices.IndexFunc(candidates, func(c secret) bool { return c.at(text, i) }); found >= 0 {
			shown.WriteString(candidates[found].shown)
			i += len(candidates[found].spelling)
		} else {
			shown.WriteByte(text[i])
			i++
		}
	}
	return Credentials(shown.String())
}

// Hide is HideText for an error, which may be nil. The result still matches what err does.
func (s *Settings) Hide(err error) error {
	if err == nil {
		return nil
	}
	// Package fmt survives an Error method that panics.
	text := fmt.Sprint(err)
	if shown := s.HideText(text); shown != text {
		return hidden{err, shown}
	}
	return err
}

type hidden struct {
	cause error
	text  string
}

func (h hidden) Error() string { return h.text }
func (h hidden) Unwrap() error { return h.cause }
