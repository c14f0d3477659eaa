package local

import "time"

// Tree lists a process and everything below it, parents first.
func Tree(root int) []int { return readProcesses().tree(root) }

// TreeCPU is the time used by those trees of processes, and by what they have waited for.
func TreeCPU(roots ...int) (total time.Duration) {
	all := readProcesses()
	for _, root := range roots {
		total += all.cpu(root)
	}
	return total
}
