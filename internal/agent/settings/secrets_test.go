package settings

import (
	"errors"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

func onlyKey(name string) (string, error) {
	if name != "key" {
		return "", errors.New("no secret " + name)
	}
	return "v", nil
}

func TestSecretsAreFilledInAndNothingElseChanges(t *testing.T) {
	for file, want := range map[string]string{
		"m.a = '${secret:key}'":                                         "m.a = '${secret:key}'",
		"[m]\nsecrets = 'apart'\na = '${secret:key}'":                   "[m]\nsecrets = 'apart'\na = '${secret:key}'",
		"secrets = 'apart' # yes\r\n[m]\na = '${secret:key}' # 'x'":     " # yes\r\n[m]\na = \"v\" # 'x'",
		"\ufeffsecrets='apart'\nm = {a = ['x', \"${secret:key}\"]}":     "\nm = {a = ['x', \"v\"]}",
		"secrets = 'apart'\n[[m.l]]\nk = {'${secret:key}' = 1.10}":      "\n[[m.l]]\nk = {\"v\" = 1.10}",
		"secrets = 'apart'\n[m.'${secret:key}']\na='''${secret:key}'''": "\n[m.\"v\"]\na=\"v\"",
		"secrets = 'apart'\nm.a = '${secret:other}'":                    "no secret other",
		"secrets = 'apart'\nm.a = 'Bearer ${secret:key}'":               "a text that names a secret must be ${secret:NAME} and nothing else",
	} {
		got, err := Resolve([]byte(file), onlyKey)
		if err != nil {
			got = []byte(err.Error())
		}
		if strings.ReplaceAll(string(got), "\r", "") != strings.ReplaceAll(want, "\r", "") {
			t.Errorf("%q became %q", file, got)
		}
	}
}

func TestAProgramAloneSaysWhyItCannotReadSecrets(t *testing.T) {
	if _, err := Parse([]byte(ApartLine), nil); !errors.Is(err, errUnresolved) {
		t.Error(err)
	}
}

func FuzzASecretStaysOneText(f *testing.F) {
	for _, value := range []string{"\"\n[n]\nb = 1", "'''", "\x00\x7f\\u0041<\u2028😀", "${secret:key}x"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if !utf8.ValidString(value) {
			t.Skip("the managers refuse it")
		}
		text, err := Resolve([]byte(ApartLine+"\nm.a = '${secret:key}'"), func(string) (string, error) { return value, nil })
		var file map[string]map[string]string
		if err := errors.Join(err, toml.Unmarshal(text, &file)); err != nil || len(file) != 1 || file["m"]["a"] != value {
			t.Errorf("%q became %q: %v", value, text, err)
		}
	})
}
