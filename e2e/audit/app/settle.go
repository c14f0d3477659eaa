package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/state"
)

var tokens = state.NewTable[string]("tokens")

// keepToken stores the token of an order that may be settled.
func keepToken(r *http.Request, order wire.Order) error {
	if !order.Settles {
		return nil
	}
	return tokens.Put(r.Context(), order.ID, placewell.SettleToken(r))
}

// settle offers the answer in its body to the order that the answer names.
func (m *module) settle(w http.ResponseWriter, r *http.Request) {
	var answer wire.Answer
	if err := json.NewDecoder(r.Body).Decode(&answer); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	token, found, err := tokens.Get(r.Context(), answer.Order)
	settled := false
	if found {
		body, _ := json.Marshal(answer) // it was just decoded
		settled, err = placewell.Settle(r.Context(), token, placewell.Answer{Status: http.StatusOK, Body: body})
	}
	switch {
	case !found || errors.Is(err, placewell.ErrStillRunning):
		fmt.Fprint(w, wire.TooEarly)
	case err != nil:
		placewell.Fail(w, r, err)
	case settled:
		fmt.Fprint(w, wire.Settled)
	default:
		fmt.Fprint(w, wire.Declined)
	}
}
