//go:build !linux

package garbage

import "context"

// Expect does nothing, since only Linux has transparent huge pages.
func Expect(int64) {}

// Prefault does nothing either.
func Prefault(context.Context, int64, Pacer) {}
