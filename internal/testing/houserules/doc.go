// Package houserules holds only tests. They keep the tree to the shape that
// docs/architecture.md describes: what may import what, and what may read a clock.
package houserules
