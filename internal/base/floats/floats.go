// Package floats has the arithmetic on slices that the standard library lacks.
package floats

// Sum adds values from first to last, so that it rounds alike on every machine.
func Sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
