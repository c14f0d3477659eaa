package workload

import (
	"fmt"
	"io"
)

// Describe prints the size of the program, and of the mean request on each route.
func (w *Workload) Describe(out io.Writer) {
	fmt.Fprintf(out, "%d modules, %v MiB in all, %v MiB a machine\n", len(w.Modules), w.MemoryMiB(), w.Machine.ModuleMemoryMiB)
	for _, r := range w.Routes {
		var calls, cpu, memory float64
		used := map[*Module]bool{}
		var visit func(m *Method, runs float64)
		visit = func(m *Method, runs float64) {
			if calls, cpu = calls+runs, cpu+runs*m.CPUMicros; !used[m.Module] {
				used[m.Module], memory = true, memory+m.Module.MemoryMiB
			}
			for _, c := range m.Calls {
				if c.Times > 0 && c.Percent > 0 {
					visit(c.Method, runs*float64(c.Times*c.Percent)/100)
				}
			}
		}
		visit(r.Method, 1)
		fmt.Fprintf(out, "%-12s %6.1f calls %7.0f us %3d modules %6v MiB\n", r.Name, calls-1, cpu, len(used), memory)
	}
	fmt.Fprintf(out, "%d phases in %vs, %d events\n", len(w.Traffic.Phases), w.Duration().Seconds(), len(w.Events))
}

// MemoryMiB is what one replica of every module needs.
func (w *Workload) MemoryMiB() (total float64) {
	for _, m := range w.Modules {
		total += m.MemoryMiB
	}
	return total
}
