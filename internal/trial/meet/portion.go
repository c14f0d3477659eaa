package meet

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
)

// A hypervisor may starve any client host, and the trial does not count if one falls behind. So each host
// says how strained it is, and the others send what it gives up. Poisson streams add up, whatever their rates.

const (
	// mostPortion keeps the calm hosts from being overloaded in turn. An equal portion is 1.
	mostPortion = 1.6
	// mostStrain leaves every host enough to send that its recovery shows.
	mostStrain = 6
)

// portions divides the traffic among hosts. A strain of up to 1 costs a host nothing, and the portions add up to the number of hosts.
func portions(strains []float64) []float64 {
	weights, weightLeft, left := make([]float64, len(strains)), 0.0, float64(len(strains))
	for i, strain := range strains {
		strain = min(max(strain, 1), mostStrain)
		weights[i] = 1 / (strain * strain)
		weightLeft += weights[i]
	}
	for _, weight := range slices.Backward(slices.Sorted(slices.Values(weights))) {
		if weight*left/weightLeft <= mostPortion {
			break
		}
		weightLeft, left = weightLeft-weight, left-mostPortion
	}
	for i, weight := range weights {
		weights[i] = min(weight*left/weightLeft, mostPortion)
	}
	return weights
}

func (m *Meeting) portion(w http.ResponseWriter, r *http.Request) {
	share, ok := m.shareOf(w, r)
	if !ok {
		return
	}
	strain, err := strconv.ParseFloat(r.FormValue("strain"), 64)
	if err != nil || !(strain >= 0) {
		http.Error(w, "the strain must be a number, and at least 0", http.StatusBadRequest)
		return
	}
	m.mu.Lock()
	m.strains[share] = strain
	portion := portions(m.strains)[share]
	m.mu.Unlock()
	fmt.Fprint(w, portion)
}

// Portion tells the conductor this host's strain, and returns how many equal shares it should send from now on.
func (g *Guest) Portion(ctx context.Context, strain float64) (float64, error) {
	body, err := g.ask(ctx, http.MethodPost, fmt.Sprintf("/portion/%d?strain=%.3f", g.Share, strain), nil)
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(string(body), 64)
}
