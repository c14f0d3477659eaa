// Package agent runs a program's modules inside the user's binary.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"net/http"

	"github.com/placewell/placewell/internal/agent/decl"
)

func Call[A, R any](context.Context, *decl.Method, A) (r R, _ error) { return r, errors.ErrUnsupported }
func Fail(http.ResponseWriter, *http.Request, error)                 {}
func Version(context.Context) uint64                                 { return 0 }
func OlderVersionsGone(context.Context) bool                         { return false }
func Logger(context.Context) *slog.Logger                            { return slog.Default() }
func WithMetadata(ctx context.Context, _, _ string) context.Context  { return ctx }
func Metadata(context.Context, string) string                        { return "" }
