package settings

import (
	"errors"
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
}

func (d *database) Defaults() { d.PoolSize = 4 }

func (d *database) Validate() error {
	if d.PoolSize < 1 {
		return errors.New("pool_size must be positive")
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
		"billing.pool_size = 9\n[[billing.replicas]]\nhost = 'h'": {PoolSize: 9, Replicas: []struct{ Host string }{{"h"}}},
		"[billing]\ntimeout = '1m30s'\npauses.read = ['5ms', 7]": {
			PoolSize: 4, Timeout: 90 * time.Second, Pauses: map[string][]time.Duration{"read": {5 * time.Millisecond, 7}},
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
	"[biling]":                              `no module is named "biling"; did you mean "billing"?`,
	"[zzz]":                                 `the names are billing, front`,
	"[billing]\npasword = 'hunter2'":        `module "billing": no setting is named "pasword"; did you mean "password"?`,
	"[billing]\npoolsize = 1":               `did you mean "pool_size"?`,
	"[[billing.replicas]]\nhots = 'h'":      `no setting is named "replicas.hots"; did you mean "host"?`,
	"[billing]\npool_size = 0":              `pool_size must be positive`,
	"[billing]\npool_size = 'hunter2'":      `"billing": pool_size: `,
	"[billing]\ntimeout = 'hunter2'":        `timeout must be a duration`,
	"billing = 'hunter2'":                   `under [billing]`,
	"[front]\nport = 1":                     `module "front": it takes none`,
	"[billing]\n\npassword = 'hunter2\nx=1": `line 3`,
}

func TestBadFilesAreExplainedWithoutTheirSecrets(t *testing.T) {
	for text, want := range badFiles {
		if _, err := Parse([]byte(text), modules); err == nil || !strings.Contains(err.Error(), want) ||
			strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	if _, err := Parse(make([]byte, MaxSize+1), modules); err == nil || !strings.Contains(err.Error(), "larger than") {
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
