// Settle books as if no transaction could cover the steps, as when one of them is in an outside system.
// It reserves space on a ship, charges the customer and records the booking. It may crash
// between any two of those, and still each booking is finished, paid for once, and answered.
//
//	go run .
//	curl -X POST -H 'Idempotency-Key: trip-1' 'localhost:8080/bookings/lisbon?customer=ada'
//
// Package freight has the program, and says how it works.
package main

import (
	"github.com/placewell/placewell"
	"github.com/placewell/placewell/examples/settle/freight"
)

func main() { placewell.Main(freight.Modules...) }
