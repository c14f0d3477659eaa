// Package quotes marks the parts of the managers' texts that come from a user's program.
//
// Those may hold any secret, in any spelling. So they are sealed before they are logged, and are shown
// only to operators who may read the program's settings. A mark survives any text that is built around it.
package quotes

import (
	"encoding/base64"
	"regexp"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/transport/pki"
)

const (
	opening, closing = "⟦", "⟧"
	// sealedMark begins a sealed quote. No program's text has it, since Mark replaces it.
	sealedMark = "⟐"
	withheld   = "[the program's words, which only an admin or a deployer may read]"
	unreadable = "[the program's words, which cannot be unsealed]"
)

var (
	// A quote that has been cut short lasts to the end of its text.
	quote    = regexp.MustCompile(opening + "[^" + closing + "]*" + closing + "?")
	unmarked = strings.NewReplacer(opening, "[", closing, "]", sealedMark, "?")
)

// Mark makes a quote of all that follows the first separator in text.
func Mark(text, separator string) string {
	own, theirs, found := strings.Cut(unmarked.Replace(text), separator)
	if !found {
		return own
	}
	return own + separator + opening + theirs + closing
}

// MarkOnce is Mark for a text of the managers that may have its quotes already.
func MarkOnce(text, separator string) string {
	if strings.Contains(text, opening) {
		return text
	}
	return Mark(text, separator)
}

// MarkString makes a quote of the first Go string literal in text. One that was cut short lasts to the end.
func MarkString(text string) string {
	text = unmarked.Replace(text)
	start := strings.IndexByte(text, '"')
	if start < 0 {
		return text
	}
	literal, err := strconv.QuotedPrefix(text[start:])
	if err != nil {
		literal = text[start:]
	}
	return text[:start] + opening + literal + closing + text[start+len(literal):]
}

// MarkFromString makes a quote of the first string literal in text, and all that follows it.
func MarkFromString(text string) string {
	return strings.Replace(Mark(text, `"`), `"`+opening, opening+`"`, 1)
}

// Omit returns text without its quotes, for a server's own output.
func Omit(text string) string { return quote.ReplaceAllString(text, "...") }

// A Treatment returns what stands for the inside of a quote.
type Treatment func(inside string) string

// Text treats each quote in text.
func (t Treatment) Text(text string) string {
	return quote.ReplaceAllStringFunc(text, func(found string) string {
		return t(strings.TrimSuffix(strings.TrimPrefix(found, opening), closing))
	})
}

// Sealing encrypts quotes, which stay marked.
func Sealing(authority *pki.Authority) Treatment {
	return func(inside string) string {
		if !strings.HasPrefix(inside, sealedMark) {
			inside = sealedMark + base64.RawStdEncoding.EncodeToString(authority.Seal([]byte(inside)))
		}
		return opening + inside + closing
	}
}

// Unsealing reverses Sealing. A quote that another authority has sealed stays as it is.
func Unsealing(authority *pki.Authority) Treatment {
	return func(inside string) string { return opening + unseal(inside, authority) + closing }
}

func unseal(inside string, authority *pki.Authority) string {
	if encoded, isSealed := strings.CutPrefix(inside, sealedMark); isSealed {
		sealed, _ := base64.RawStdEncoding.DecodeString(encoded) // Unseal notices any damage.
		if text, err := authority.Unseal(sealed); err == nil {
			return string(text)
		}
	}
	return inside
}

// Showing turns quotes into the plain text that an operator of a role may read.
func Showing(role pki.Role, authority *pki.Authority) Treatment {
	return func(inside string) string {
		if role != pki.Admin && role != pki.Deployer {
			return withheld
		}
		if inside = unseal(inside, authority); strings.HasPrefix(inside, sealedMark) {
			return unreadable
		}
		return inside
	}
}
