package placewellotel_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewellotel"
	"github.com/placewell/placewell/placewelltest"
)

const traceID, clientSpan = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"

var (
	quote = placewell.Method[string, string]("pricing.Quote")
	rate  = placewell.Method[string, string]("rates.Rate")
	empty = placewell.Method[int, int]("rates.Empty")
)

type privateKey struct{}

// program answers with the headers that its innermost method would send on.
func program(provider trace.TracerProvider) []placewell.Module {
	own := provider.Tracer("test")
	front := placewell.Route("GET /quote/{item}", func(_ *struct{}, w http.ResponseWriter, r *http.Request) {
		answer, err := quote.Call(r.Context(), r.PathValue("item"))
		if err != nil {
			placewell.Fail(w, r, err)
			return
		}
		fmt.Fprint(w, answer, r.Header.Get("Placewell-Waited"))
	})
	middle := placewell.Bind(quote, func(_ *struct{}, ctx context.Context, item string) (string, error) {
		ctx, span := own.Start(context.WithValue(ctx, privateKey{}, 1), "think")
		defer span.End()
		return rate.Call(placewell.WithMetadata(ctx, "user", "ann"), item)
	})
	back := placewell.Bind(rate, func(_ *struct{}, ctx context.Context, item string) (string, error) {
		ctx, span := own.Start(ctx, "query")
		defer span.End()
		switch {
		case ctx.Value(privateKey{}) != nil || placewell.Metadata(ctx, "user") != "ann":
			return "", errors.New("tracing changed what a call carries")
		case item == "panic":
			panic("no rate")
		}
		headers := propagation.MapCarrier{}
		propagation.TraceContext{}.Inject(ctx, headers)
		return headers["traceparent"] + " " + headers["tracestate"], nil
	})
	return []placewell.Module{
		placewell.Define("front", placewell.New[struct{}], front),
		placewell.Define("pricing", placewell.New[struct{}], middle),
		placewell.Define("rates", placewell.New[struct{}], back,
			placewell.Bind(empty, func(*struct{}, context.Context, int) (int, error) { return 0, nil })),
	}
}

type traced struct {
	*testing.T
	*placewelltest.Program
	layout   placewelltest.Layout
	provider *sdktrace.TracerProvider
	exporter *tracetest.InMemoryExporter
}

func underEachLayout(t *testing.T, body func(traced)) {
	for _, layout := range []placewelltest.Layout{placewelltest.Together, placewelltest.Apart, placewelltest.Shifting} {
		t.Run(string(layout), func(t *testing.T) {
			exporter := tracetest.NewInMemoryExporter()
			provider := sdktrace.NewTracerProvider(sdktrace.WithSyncer(exporter))
			p := placewelltest.Start(t, layout, placewelltest.Config{Modules: placewellotel.Trace(provider, program(provider)...)})
			body(traced{t, p, layout, provider, exporter})
		})
	}
}

func (p traced) get(path, parent, state string) string {
	p.exporter.Reset()
	r, _ := http.NewRequest(http.MethodGet, p.URL+path, nil)
	r.Header = http.Header{"Traceparent": {parent}, "Tracestate": strings.Split(state, ","), "Placewell-Waited": {"1h"}}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		p.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// outline lists the spans below parent, without the second span of a remote call.
func outline(all tracetest.SpanStubs, parent, parentName string) string {
	var children []string
	for _, s := range all {
		if s.Parent.SpanID().String() != parent {
			continue
		}
		below, attributes := outline(all, s.SpanContext.SpanID().String(), s.Name), attribute.NewSet(s.Attributes...)
		text := s.Name
		if outcome, ok := attributes.Value("placewell.outcome"); ok {
			module, _ := attributes.Value("placewell.module")
			text += ":" + module.AsString() + ":" + outcome.AsString()
		}
		if s.Status.Code == codes.Error {
			text += "!"
		}
		if s.Name == parentName && s.SpanKind == trace.SpanKindServer {
			text = below
		} else if below != "" {
			text += "(" + below + ")"
		}
		children = append(children, text)
	}
	return strings.Join(slices.DeleteFunc(children, func(s string) bool { return s == "" }), ", ")
}

func (p traced) expect(parent, want string) {
	p.Helper()
	if got := outline(p.exporter.GetSpans(), parent, ""); got != want {
		p.Fatalf("the trace is\n%s\nwant\n%s", got, want)
	}
}

const (
	calls = "pricing.Quote:pricing:done(think(rates.Rate:rates:done(query)))"
	whole = "GET /quote/{item}:front:done(gateway, " + calls + ")"
)

var noParent = trace.SpanID{}.String()

func TestATraceIsTheSameWhereverModulesRun(t *testing.T) {
	underEachLayout(t, func(p traced) {
		for range 50 {
			answer := p.get("/quote/tea", "00-"+traceID+"-"+clientSpan+"-01", "vendor=x,other=y")
			p.expect(clientSpan, whole)
			spans := p.exporter.GetSpans()
			if !strings.HasPrefix(answer, "00-"+traceID) || !strings.HasSuffix(answer, "-01 vendor=x,other=y") {
				p.Fatalf("the innermost method would send %q", answer)
			}
			want, fixed := map[placewelltest.Layout]int{placewelltest.Together: 6, placewelltest.Apart: 8}[p.layout]
			if fixed && len(spans) != want {
				p.Fatalf("%d spans, want %d", len(spans), want)
			}
			if waited := spans[0].EndTime.Sub(spans[0].StartTime); spans[0].Name != "gateway" || waited <= 0 || waited >= time.Hour {
				p.Fatalf("%s took %v", spans[0].Name, waited)
			}
		}
	})
}

func TestFailuresMarkTheirSpans(t *testing.T) {
	underEachLayout(t, func(p traced) {
		p.get("/quote/panic", "", "")
		p.expect(noParent,
			"GET /quote/{item}:front:failed!(gateway, pricing.Quote:pricing:failed!(think(rates.Rate:rates:failed!(query))))")
	})
}

func TestAnUnsampledTraceTravelsAndRecordsNothing(t *testing.T) {
	underEachLayout(t, func(p traced) {
		answer := p.get("/quote/tea", "00-"+traceID+"-"+clientSpan+"-00", "vendor=x,other=y")
		if spans := p.exporter.GetSpans(); len(spans) > 0 || !strings.HasPrefix(answer, "00-"+traceID) ||
			!strings.HasSuffix(answer, "-00 vendor=x,other=y") {
			p.Errorf("%d spans, and the innermost method would send %q", len(spans), answer)
		}
	})
}

func TestBadHeadersFailNoRequest(t *testing.T) {
	underEachLayout(t, func(p traced) {
		p.get("/quote/tea", "00-nonsense", "=")
		p.expect(noParent, whole)
		var long []string
		for i := range 30 {
			long = append(long, fmt.Sprintf("k%d=%s", i, strings.Repeat("v", 200)))
		}
		p.get("/quote/tea", "00-"+traceID+"-"+clientSpan+"-01", strings.Join(long, ","))
		p.expect(clientSpan, whole)
	})
}

func TestWorkOutsideRequestsIsTracedIfItStartsASpan(t *testing.T) {
	underEachLayout(t, func(p traced) {
		if _, err := empty.Call(p.Context(), 0); err != nil || len(p.exporter.GetSpans()) > 0 {
			p.Fatalf("outside a trace: %v, and %d spans", err, len(p.exporter.GetSpans()))
		}
		ctx, span := p.provider.Tracer("test").Start(p.Context(), "job")
		if _, err := quote.Call(ctx, "tea"); err != nil {
			p.Fatal(err)
		}
		span.End()
		p.expect(noParent, "job("+calls+")")
	})
}

func TestStoppingExportsTheLastSpans(t *testing.T) {
	exporter := tracetest.NewInMemoryExporter()
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter, sdktrace.WithBatchTimeout(time.Hour)))
	p := traced{T: t, exporter: exporter}
	t.Run("running", func(t *testing.T) {
		p.Program = placewelltest.Start(t, placewelltest.Apart, placewelltest.Config{
			Modules: placewellotel.Trace(provider, program(provider)...),
		})
		p.get("/quote/tea", "", "")
	})
	p.expect(noParent, whole)
}

func TestOtherProgramsLinkNoTelemetry(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", "../examples/shop").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, unwanted := range []string{"opentelemetry", "prometheus", "net/http/pprof", "dashboard"} {
		if strings.Contains(string(linked), unwanted) {
			t.Errorf("a program that asks for nothing links %s", unwanted)
		}
	}
}
