package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/manager/judge"
)

func marginFlags(cmd *cobra.Command, margins *judge.Margins) {
	flag := func(name string, margin *float64, usual float64, usage string) {
		cmd.Flags().Var(parsedBy(func(text string) (err error) {
			if *margin, err = parsePercent(text); err != nil {
				return err
			}
			return margins.Check()
		}), name, fmt.Sprintf("%s (default %v%%)", usage, 100*usual))
	}
	flag("max-failures", &margins.Failures, judge.DefaultMargins.Failures, "the `percentage` of a route's requests that the new version may lose beyond the usual")
	flag("max-slowdown", &margins.Slowdown, judge.DefaultMargins.Slowdown, "the `percentage` by which a route may be slower than in the old version")
	flag("max-cpu", &margins.CPU, judge.DefaultMargins.CPU, "the `percentage` by which a route's modules may use more CPU than in the old version")
}

// parsePercent needs the sign, since 0.5 could be meant as a half or as a two-hundredth.
func parsePercent(text string) (share float64, _ error) {
	number, signed := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(number, 64)
	if err != nil || !signed || !(percent > 0) {
		return 0, errors.New("give a percentage above zero, such as 0.5%")
	}
	return percent / 100, nil
}
