// Package redact takes credentials, and the values of a program's settings, out of text that is about to be shown or logged.
// It is the second line of defence: an error should not quote a secret to begin with.
//
// Call it where a text leaves for an operator or a client, and before the text is shortened. Do not call it where
// an error is made, since a program's errors must reach the program unchanged.
package redact

import "regexp"

// In each pattern, the first group comes before the secret and the second after it.
var patterns = []*regexp.Regexp{
	regexp.MustCompile(`(://[^\s:/@"]*:)[^\s"]+(@)`),
	regexp.MustCompile(`(?i)(password\s*=\s*)(?:'(?:[^'\\]|\\.)*'|[^\s&"]+)()`),
	regexp.MustCompile(`(\bpw[12]\.\w+\.\d+\.)(?:[A-Z2-7]+\.)?[0-9a-f]+()`),
	regexp.MustCompile(`(-----BEGIN [A-Z ]*PRIVATE KEY-----)[^-]*()`),
}

// Credentials hides the passwords of URLs and connection strings, join tokens and private keys.
func Credentials(text string) string {
	for _, pattern := range patterns {
		text = pattern.ReplaceAllString(text, "${1}[hidden]${2}")
	}
	return text
}
