// Shop sells items from a stock that every replica and version shares.
//
//	go run .
//	curl -X POST -H 'Idempotency-Key: order-1' 'localhost:8080/orders/tea?count=2'
//
// Send it again, and the same answer comes back with no more tea sold.
package main

import "github.com/placewell/placewell"

var modules = []placewell.Module{orders, inventory}

func main() { placewell.Main(modules...) }
