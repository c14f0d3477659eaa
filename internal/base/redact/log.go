package redact

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
)

// Handler returns a handler that hides the settings in every attribute that is an error or a list of them, and passes the rest on unchanged.
// A version or a request's ID may equal a setting by chance, and a program may log a setting because it wants to.
func (s *Settings) Handler(next slog.Handler) slog.Handler { return handler{next, s} }

type handler struct {
	slog.Handler
	settings *Settings
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	shown := slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
	for attr := range record.Attrs {
		shown.AddAttrs(h.hide(attr))
	}
	return h.Handler.Handle(ctx, shown)
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(h.hideAll(attrs)), h.settings}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.settings}
}

func (h handler) hideAll(attrs []slog.Attr) []slog.Attr {
	attrs = slices.Clone(attrs)
	for i, attr := range attrs {
		attrs[i] = h.hide(attr)
	}
	return attrs
}

func (h handler) hide(attr slog.Attr) slog.Attr {
	if kind := attr.Value.Kind(); kind != slog.KindAny && kind != slog.KindLogValuer && kind != slog.KindGroup {
		return attr
	}
	switch value := attr.Value.Any().(type) {
	case error, []error:
		attr.Value = h.valueOf(value)
	case []slog.Attr:
		attr.Value = slog.GroupValue(h.hideAll(value)...)
	case slog.LogValuer:
		attr.Value = attr.Value.Resolve()
		return h.hide(attr)
	}
	return attr
}

// valueOf keeps an error, or a list of them, as it is only if no way of printing it shows a setting. A handler may use its Error method, or %+v, which can say more.
func (h handler) valueOf(err any) slog.Value {
	value, text := slog.AnyValue(err), fmt.Sprint(err)
	if all := fmt.Sprintf("%s %+v", text, value.Resolve().Any()); h.settings.HideText(all) == all {
		return value
	}
	return slog.StringValue(h.settings.HideText(text))
}
