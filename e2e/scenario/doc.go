// Package scenario holds the fault tests that a workload file cannot express.
// Each starts a cluster of real processes, so they are built only with the tag
// "scenarios":
//
//	go -C e2e test -tags scenarios ./scenario -short   # what CI runs
//	go -C e2e test -tags scenarios ./scenario -timeout 30m
//
// Some run a trial and strike it from a script, so that the trial's checker and
// audit judge them. The others drive testdata/unruly, a program that misbehaves
// on request.
package scenario
