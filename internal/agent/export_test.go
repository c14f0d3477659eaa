package agent

// SampleFirstRuns makes the first run of each method its first sample.
func (a *Agent) SampleFirstRuns() { a.graph.FirstWithin = 1 }
