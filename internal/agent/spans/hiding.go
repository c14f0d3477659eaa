package spans

import (
	"context"
	"net/http"
	"time"
)

// Hiding returns a tracer whose spans end with what hide makes of their errors, since a trace leaves the process.
func Hiding(tracer Tracer, hide func(error) error) Tracer { return hidingTracer{tracer, hide} }

type hidingTracer struct {
	Tracer
	hide func(error) error
}

func (t hidingTracer) Request(work Work, r *http.Request, waited time.Duration) Span {
	return t.wrap(t.Tracer.Request(work, r, waited))
}

func (t hidingTracer) Call(ctx context.Context, work Work) Span {
	return t.wrap(t.Tracer.Call(ctx, work))
}

func (t hidingTracer) Serve(work Work, encodedParent string) Span {
	return t.wrap(t.Tracer.Serve(work, encodedParent))
}

func (t hidingTracer) wrap(span Span) Span {
	if span == nil {
		return nil
	}
	return hidingSpan{span, t.hide}
}

type hidingSpan struct {
	Span
	hide func(error) error
}

func (s hidingSpan) End(end Ending) {
	end.Err = s.hide(end.Err)
	s.Span.End(end)
}
