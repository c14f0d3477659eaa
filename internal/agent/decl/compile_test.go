package decl_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/decl"
)

type (
	shop  struct{}
	other struct{}
	order struct{ Lines []struct{ Done chan int } }
)

var (
	count = placewell.Method[int, int]("shop.Count")
	place = placewell.Method[order, int]("shop.Place")
)

func (*shop) Count(context.Context, int) (int, error)   { return 0, nil }
func (*other) Count(context.Context, int) (int, error)  { return 0, nil }
func (*shop) Place(context.Context, order) (int, error) { return 0, nil }
func (*shop) Serve(http.ResponseWriter, *http.Request)  {}

func define(name string, options ...placewell.Option) placewell.Module {
	return placewell.Define(name, placewell.New[shop], options...)
}

func TestMistakesAreNamed(t *testing.T) {
	bound := placewell.Bind(count, (*shop).Count)
	for want, modules := range map[string][]placewell.Module{
		"at least one module":                        {},
		`two modules are named "a"`:                  {define("a"), define("a")},
		`module "a b": a name is`:                    {define("a b")},
		`shop.Count already belongs to module "a"`:   {define("a", bound), define("b", bound)},
		"the argument of shop.Place":                 {define("a", placewell.Bind(place, (*shop).Place))},
		"Done":                                       {define("a", placewell.Bind(place, (*shop).Place))},
		"bound to shop.Count takes a *decl_test.oth": {define("a", placewell.Bind(count, (*other).Count))},
		`route "GET": parsing`:                       {define("a", placewell.Route("GET", (*shop).Serve))},
		`"/x" conflicts with pattern "/x"`: {
			define("a", placewell.Route("/x", (*shop).Serve)), define("b", placewell.Route("/x", (*shop).Serve)),
		},
		"its timeout must be positive":               {define("a", placewell.Route("/", (*shop).Serve, placewell.Timeout(0)))},
		`AttemptHeader("Cookie") names a credential`: {define("a", placewell.AttemptHeader("cookie"))},
		`AttemptHeader("X") names a credential`:      {define("a", placewell.AttemptHeader("X")), define("b", placewell.CredentialHeader("x"))},
		"MaxShare(2)":                                {define("a", placewell.MaxShare(2))},
		"MaxReplicas(0)":                             {define("a", placewell.MaxReplicas(0))},
		"the caller header already belongs":          {define("a", placewell.CallerHeader("X")), define("b", placewell.CallerHeader("Y"))},
	} {
		if _, err := decl.Compile(modules); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAnUnboundMethodIsNamed(t *testing.T) {
	program, err := decl.Compile([]placewell.Module{define("a", placewell.Bind(count, (*shop).Count))})
	if err != nil {
		t.Fatal(err)
	}
	if err := program.Unbound(); err == nil || !strings.HasPrefix(err.Error(), "method shop.Place is not bound") ||
		strings.Contains(err.Error(), "Count") {
		t.Errorf("got %v", err)
	}
}
