//go:build !linux

package main

import "errors"

// Servers run only on Linux.
func startAgain() error { return errors.ErrUnsupported }
