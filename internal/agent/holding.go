package agent

// An only replica closes after its own work, or after all of its process's, and its successor opens after that. So a call may
// wait for the successor meanwhile only if the calls that led to it have never been in the old replica's process.

// onlyReplicas is a set of modules with MaxReplicas(1). Several may share a bit, which only makes fewer calls wait.
type onlyReplicas uint64

// bitOf returns the set of one module, which is empty unless that has MaxReplicas(1).
func (a *Agent) bitOf(module int) onlyReplicas {
	if a.config.Program.Description.Modules[module].MaxReplicas != 1 {
		return 0
	}
	return 1 << (module % 64)
}

func (md *metadata) held() onlyReplicas {
	if md == nil {
		return 0
	}
	return md.holding
}

// holding returns the only replicas that may be waiting for the scope's calls.
func (s *scope) holding() onlyReplicas {
	set := s.metadata.held()
	for _, module := range s.agent.onlyModules {
		if s.agent.host.Holds(module) {
			set |= s.agent.bitOf(module)
		}
	}
	return set
}

// independentOf gives route.Target.Independent.
func (s *scope) independentOf(module int) bool {
	bit := s.agent.bitOf(module)
	return bit != 0 && s.holding()&bit == 0
}
