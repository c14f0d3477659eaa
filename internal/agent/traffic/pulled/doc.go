// Package pulled tests a program that uses iter.Pull. It is apart because that changes how the whole binary is metered.
package pulled
