// Command generate prints a seeded workload file for cmd/trial.
package main

import (
	"flag"
	"fmt"
	"os"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

func main() {
	var spec simulate.Spec
	flag.Uint64Var(&spec.Seed, "seed", 1, "the same seed gives the same file")
	flag.IntVar(&spec.Modules, "modules", 40, "number of modules, from 5 to 500")
	flag.Float64Var(&spec.Machines, "fill", 3, "how many machines' memory the modules fill together")
	flag.BoolVar(&spec.Plain, "plain", false, "leave out keys, isolation and replica limits")
	flag.Parse()
	if spec.Modules < 5 || spec.Modules > 500 || !(spec.Machines > 0) {
		fmt.Fprintln(os.Stderr, "generate: -modules must be from 5 to 500, and -fill above 0")
		os.Exit(2)
	}
	fmt.Printf("%s\n", simulate.Generate(spec))
}
