package redact

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"
)

func settingsWith(values map[string]any) *Settings {
	var declared []string
	for name := range values {
		declared = append(declared, "front."+name)
	}
	return SettingsOf(map[string]any{"front": values}, declared...)
}

func TestTheKeysOfAMapAreHiddenAndTheNamesOfFieldsAreNot(t *testing.T) {
	const file = `
		api = {sk_live_1 = "acme-one"}
		[front]
		Keys = {sk_live_2 = {owner = "acme-two"}}
		database = {timeout = "five seconds"}
		extra = {outer = {sk_live_3 = true}}
		mistyped = "acme-three"`
	settings := ParseSettings([]byte(file), "api.*", "front.keys.*.owner", "front.database.timeout", "front.extra")
	for text, want := range map[string]string{
		"sk_live_1": "[value of api.*]", "acme-one": "[value of api.*]", "sk_live_2": "[value of front.Keys]", "acme-two": "[value of front.Keys]",
		"sk_live_3": "[value of front.extra]", "five seconds": "[value of front.database]", "acme-three": "[value of front.*]",
		"owner timeout mistyped": "owner timeout mistyped",
	} {
		if got := settings.HideText(text); got != want {
			t.Errorf("%s reads %s, want %s", text, got, want)
		}
	}
}

func TestAPartOfAPasswordIsHidden(t *testing.T) {
	for _, delimiter := range []string{"#", "/", "?"} {
		address := "postgres://shop:Zq7305918264" + delimiter + "9@db/shop"
		settings := settingsWith(map[string]any{"database": address})
		if _, err := url.Parse(address); strings.Contains(settings.Hide(err).Error(), "Zq7305918264") {
			t.Errorf("it shows %v", settings.Hide(err))
		}
	}
}

func TestEachSpellingIsHiddenOnce(t *testing.T) {
	const value = "Zq73 <&>\"/05"
	settings := settingsWith(map[string]any{"key": value, "other": "front"})
	inJSON, _ := json.Marshal(value)
	for _, text := range []string{value, fmt.Sprintf("%q", value), string(inJSON), url.QueryEscape(value), url.PathEscape(value)} {
		shown := settings.HideText(text)
		if strings.Trim(shown, `"`) != "[value of front.key]" || settings.HideText(shown) != shown {
			t.Errorf("%s reads %s, and then %s", text, shown, settings.HideText(shown))
		}
	}
}

// verboseError says more for %+v, as the errors of some libraries do.
type verboseError struct{}

func (verboseError) Error() string { return "cannot connect" }
func (verboseError) Format(f fmt.State, _ rune) {
	fmt.Fprint(f, "cannot connect", map[bool]string{true: " with hunter22"}[f.Flag('+')])
}

type inGroup struct{ cause error }

func (g inGroup) LogValue() slog.Value { return slog.GroupValue(slog.Any("j", g.cause)) }

func TestALogHidesSettingsInErrorsAndEditsNothingElse(t *testing.T) {
	var out strings.Builder
	settings := settingsWith(map[string]any{"password": "hunter22", "workers": int64(3)})
	log := slog.New(settings.Handler(slog.NewTextHandler(&out, nil)))
	err := errors.New("bad hunter22")
	log.With("a", err).WithGroup("g").Info("3 workers", "version", 3, "id", "3", "b", err, slog.Group("h", "c", err), "d", verboseError{}, "e", (*url.Error)(nil),
		"f", []error{err}, "i", inGroup{err})
	const hidden = `"bad [value of front.password]"`
	if want := `msg="3 workers" a=` + hidden + ` g.version=3 g.id=3 g.b=` + hidden + ` g.h.c=` + hidden + ` g.d="cannot connect" g.e=<nil> g.f="[bad [value of front.password]]" g.i.j=` + hidden + "\n"; !strings.HasSuffix(out.String(), want) {
		t.Errorf("it logged %s", &out)
	}
}
