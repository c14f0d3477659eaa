// Package process is the main function of a user's binary.
package process

import (
	"errors"

	"github.com/placewell/placewell/internal/agent/decl"
)

// Run does what the environment asks of the binary.
func Run([]*decl.Module) error { return errors.ErrUnsupported }
