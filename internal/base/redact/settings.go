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

const replacementStart = "[value of "

var replacement = regexp.MustCompile(`^\[value of [\pL\d_.*-]+\]`)

// userInfo finds the password in "user:password@host", with or without a scheme before it.
var userInfo = regexp.MustCompile(`^(?:\w+://)?[^:/@\s]*:(\S+)@`)

// A collector finds the secrets of a file.
type collector struct {
	// declared has the path of each of the program's settings in lower case, and those of the tables around it. It is true for the former.
	declared map[string]bool
	// settings has the setting of each spelling.
	settings map[string]string
}

// walk notes all that lies under a path. The keys of a map are data like its values, and may be secrets such as API keys.
// A setting is named by no more than its module and its first field, or by * in place of a key.
func (c collector) walk(path, setting string, value any) {
	switch v := value.(type) {
	case map[string]any:
		_, isMap := c.declared[path+".*"]
		isOpaque := c.declared[path] // Its type is an interface, or recursive.
		for key, each := range v {
			inner := path + "." + strings.ToLower(key)
			switch {
			case isOpaque:
				inner = path
			case isMap:
				inner = path + ".*"
			}
			_, isDeclared := c.declared[inner]
			isData, name := isMap || isOpaque, setting
			switch {
			case strings.Contains(setting, "."):
			case isDeclared && !isData:
				name += "." + key
			default:
				name += ".*"
			}
			if isData {
				c.note(name, key)
			}
			c.walk(inner, name, each)
		}
	case []any:
		for _, each := range v {
			c.walk(path, setting, each)
		}
	default:
		c.note(setting, value)
	}
}

// note records each way in which an error may spell a value.
func (c collector) note(name string, value any) {
	var spellings []string
	switch v := value.(type) {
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
		if spelling != "" && (c.settings[spelling] == "" || name < c.settings[spelling]) {
			c.settings[spelling] = name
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
func ParseSettings(text []byte, declared ...string) *Settings {
	var file map[string]any
	if toml.Unmarshal(textfile.Decode(text), &file) != nil {
		return new(Settings)
	}
	return SettingsOf(file, declared...)
}

// SettingsOf returns the settings of a decoded TOML file, which has a table for each module. Declared
// is control.Program.Settings. Without that, the keys of maps are not known to be data, and no setting is named.
func SettingsOf(file map[string]any, declared ...string) *Settings {
	c := collector{declared: map[string]bool{}, settings: map[string]string{}}
	for _, path := range declared {
		path = strings.ToLower(path)
		for i := range len(path) {
			if path[i] == '.' {
				c.declared[path[:i]] = false
			}
		}
		c.declared[path] = true
	}
	for module, value := range file {
		c.walk(strings.ToLower(module), module, value)
	}
	s := new(Settings)
	for spelling, setting := range c.settings {
		s.secrets[spelling[0]] = append(s.secrets[spelling[0]], secret{spelling, replacementStart + setting + "]"})
		s.longest = max(s.longest, len(spelling))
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
		if size := replacementAt(text[i:]); size > 0 {
			shown.WriteString(text[i : i+size])
			i += size
		} else if found := slices.IndexFunc(candidates, func(c secret) bool { return c.at(text, i) }); found >= 0 {
			shown.WriteString(candidates[found].shown)
			i += len(candidates[found].spelling)
		} else {
			shown.WriteByte(text[i])
			i++
		}
	}
	return Credentials(shown.String())
}

// replacementAt returns the size of the replacement with which text begins, or 0. A text may be hidden twice, and a setting's name may hold a value.
func replacementAt(text string) int {
	if !strings.HasPrefix(text, replacementStart) {
		return 0
	}
	return len(replacement.FindString(text))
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
