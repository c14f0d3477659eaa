// Package pb is the gRPC services' messages.
package pb

import "github.com/placewell/placewell/internal/trial/synth"

//go:generate sh -c "protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) --go_out=paths=source_relative:. call.proto"

// Pack makes a payload's messages, in two allocations.
func Pack(payload []synth.Item) []*Item {
	items, pointers := make([]Item, len(payload)), make([]*Item, len(payload))
	for i, from := range payload {
		to := &items[i]
		to.Number, to.Ratio, to.Text, pointers[i] = from.Number, from.Ratio, from.Text, to
	}
	return pointers
}

// Unpack undoes Pack.
func Unpack(items []*Item) []synth.Item {
	payload := make([]synth.Item, len(items))
	for i, from := range items {
		payload[i] = synth.Item{Number: from.Number, Ratio: from.Ratio, Text: from.Text}
	}
	return payload
}
