package fleet

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/cluster/control"
)

// sharedParts is how many encoded parts are kept: a few for each of two versions.
const sharedParts = 8

// An encoder encodes orders. The parts that all nodes share, which are most of
// the bytes, are encoded once.
type encoder struct {
	parts map[any]cbor.RawMessage
	differ
}

// These encode as control.Orders does: each outer field hides the embedded one.
type (
	wireOrders struct {
		control.Orders
		Versions []wireVersion
	}
	wireVersion struct {
		control.VersionOrders
		Release, Routes cbor.RawMessage
	}
)

func (e *encoder) encode(orders, base control.Orders) (cbor.RawMessage, error) {
	wire := wireOrders{Orders: orders}
	for _, v := range orders.Versions {
		e.patch(&v, base.Find(v.Version))
		release, err := shared(e, v.Release)
		if err != nil {
			return nil, err
		}
		routes, err := shared(e, v.Routes)
		if err != nil {
			return nil, err
		}
		wire.Versions = append(wire.Versions, wireVersion{v, release, routes})
	}
	return cbor.Marshal(wire)
}

func shared[T any](e *encoder, part *T) (encoded cbor.RawMessage, err error) {
	if encoded = e.parts[part]; encoded != nil || part == nil {
		return encoded, nil
	}
	if len(e.parts) >= sharedParts || e.parts == nil {
		e.parts = map[any]cbor.RawMessage{}
	}
	if encoded, err = cbor.Marshal(part); err == nil {
		e.parts[part] = encoded
	}
	return encoded, err
}
