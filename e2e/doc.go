// Package e2e tests the placewell command, the files in deploy/ and the operator's
// guide on real processes. It is a module of its own, so that users of Placewell
// do not depend on gRPC, Connect or a WebSocket library.
package e2e
