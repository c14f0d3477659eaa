package rpc

import (
	"crypto/tls"
	"errors"
)

// BlankWord is what a server with no certificate yet may say to a caller. It is as long as the head of a TLS record.
const BlankWord = "blank"

// ErrBlank marks a dial that was answered with BlankWord.
var ErrBlank = errors.New("the server is empty, and is waiting for the managers to accept its join token")

// nameBlank turns the error of a handshake that met BlankWord into ErrBlank.
func nameBlank(err error) error {
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && string(notTLS.RecordHeader[:]) == BlankWord {
		return ErrBlank
	}
	return err
}
