package settings

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/cluster/control"
)

type database struct {
	Password string
	PoolSize int `toml:"pool_size"`
	Replicas []struct{ Host string }
	Timeout  time.Duration
	Pauses   map[string][]time.Duration
	Address  netip.AddrPort
	Small    int8
	Pair     [2]int
	Since    time.Time
	Codes    map[int]string
	URL, Url string //nolint:revive // the two differ only by case on purpose
}

func (d *database) Defaults() { d.PoolSize = 4 }

func (d *database) Validate() error {
	if d.PoolSize < 1 {
		return errors.New("pool_size must be positive")
	}
	if d.PoolSize == 2 {
		return fmt.Errorf("cannot use %q", d.Password)
	}
	if d.PoolSize == 3 {
		panic(d.Password)
	}
	return nil
}

var modules = []*decl.Module{
	{Module: control.Module{Name: "billing"}, NewConfig: func() any { return new(database) }},
	{Module: control.Module{Name: "front"}},
}

func TestGoodFiles(t *testing.T) {
	for text, want := range map[string]*database{
		"":                                      {PoolSize: 4},
		"\ufeff[billing]\r\npassword = 'x'\r\n": {Password: "x", PoolSize: 4},
		"[billing]\r\npassword = '''\r\na\r\nb'''":                {Password: "a\nb", PoolSize: 4},
		"[billing]\nURL = 'a'\nUrl = 'b'\ncodes.1 = 'c'":          {PoolSize: 4, URL: "a", Url: "b", Codes: map[int]string{1: "c"}},
		"billing.pool_size = 9\n[[billing.replicas]]\nhost = 'h'": {PoolSize: 9, Replicas: []struct{ Host string }{{"h"}}},
		"[billing]\ntimeout = '1m30s'\npauses.read = ['5ms', 0]": {
			PoolSize: 4, Timeout: 90 * time.Second, Pauses: map[string][]time.Duration{"read": {5 * time.Millisecond, 0}},
		},
	} {
		values, err := Parse([]byte(text), modules)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := values.For(0); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %+v, %v", text, got, err)
		}
	}
}

var badFiles = map[string]string{
	"[biling]":                                            `no module is named "biling"; did you mean "billing"?`,
	"[zzz]":                                               `the names are billing, front`,
	"[billing]\npasword = 'hunter2'":                      `module "billing": no setting is named "pasword"; did you mean "password"?`,
	"[billing]\npoolsize = 1":                             `did you mean "pool_size"?`,
	"[[billing.replicas]]\nhots = 'h'":                    `no setting is named "replicas.hots"; did you mean "host"?`,
	"[billing]\npool_size = 0":                            `pool_size must be positive`,
	"[billing]\npool_size = 'hunter2'":                    `"billing": pool_size must be a whole number`,
	"[billing]\ntimeout = 30":                             `timeout must be a duration with a unit`,
	"[billing]\ntimeout = 1.5":                            `timeout must be a duration with a unit`,
	"[billing]\ntimeout = '30'":                           `timeout must be a duration with a unit`,
	"[billing]\npauses.hunter2 = [30]":                    `pauses.* must be a duration with a unit`,
	"[billing]\npool_size = 8\nPool_Size = 16":            `"Pool_Size" and "pool_size" are the same setting`,
	"[[billing.replicas]]\nhost = 'a'\nHOST = 'b'":        `"replicas.HOST" and "replicas.host" are the same`,
	"[billing]\nurl = 'hunter2'":                          `"url" could be any of URL, Url`,
	"[billing]\ncodes = {1 = 'a', 01 = 'b'}":              `two keys of codes mean the same`,
	"[billing]\ncodes.hunter2 = 'a'":                      `each key of codes must be a whole number`,
	"[billing]\npair = [1, 2, 3]":                         `pair must be a list of exactly 2`,
	"[billing]\nsince = 2030-01-31":                       `since needs a time zone`,
	"[billing]\naddress = 'admin:hunter2@db'":             `address must be a valid netip.AddrPort`,
	"[billing]\nsmall = 424242":                           `small must be a whole number`,
	"[billing]\nsmall = 42424242424242424242424":          `line 2`,
	"[billing]\npassword = hunter2":                       `line 2`,
	"[billing]\npauses.hunter2 = []\npauses.hunter2 = []": `given twice`,
	"[billing]\npool_size = 2\npassword = 'a\"hunter2'":   `cannot use "[value of billing.password]"`,
	"[billing]\npool_size = 3\npassword = 'hunter2'":      `panicked: [value of billing.password]`,
	"[billing]\ntimeout = 'hunter2'":                      `timeout must be a duration`,
	"billing = 'hunter2'":                                 `under [billing]`,
	"[front]\nport = 1":                                   `module "front": it takes none`,
	"[billing]\n\npassword = 'hunter2\nx=1":               `line 3`,
}

func TestBadFilesAreExplainedWithoutTheirSecrets(t *testing.T) {
	for text, want := range badFiles {
		if _, err := Parse([]byte(text), modules); err == nil || !strings.Contains(err.Error(), want) ||
			strings.Contains(err.Error(), "hunter2") || strings.Contains(err.Error(), "4242") {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	if _, err := Parse(make([]byte, MaxSize+1), modules); err == nil || !strings.Contains(err.Error(), "larger than") {
		t.Errorf("got %v", err)
	}
}

func TestAProgramsErrorsLoseTheValuesOfItsSettings(t *testing.T) {
	values, err := Parse([]byte("[billing]\npassword = 'admin:hunter%32@db'\npool_size = 8\nURL = 'time'"), modules)
	if err != nil {
		t.Fatal(err)
	}
	err = values.Hide(fmt.Errorf("dial admin:hunter%%32@db at 8.0.0.8:80 as \"8\" with hunter2: %w", io.EOF))
	if want := `dial [value of billing.password] at 8.0.0.8:80 as "[value of billing.pool_size]" with [value of billing.password]: EOF`; err.Error() != want || !errors.Is(err, io.EOF) {
		t.Errorf("got %v", err)
	}
}

func FuzzParse(f *testing.F) {
	for text := range badFiles {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if values, err := Parse(text, modules); err == nil {
			if _, err := values.For(0); err != nil {
				t.Errorf("accepted, but then: %v", err)
			}
		}
	})
}
