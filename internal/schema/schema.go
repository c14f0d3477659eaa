// Package schema decides, with no I/O, which forms of a table's records each
// version may read and must write.
package schema

// Table is what a program declares about one table.
type Table struct {
	Name string
}

// Policy tells the processes of one version how to use the tables.
type Policy struct{}
