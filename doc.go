// Package placewell runs one Go binary as a distributed program. The program is
// a set of modules that call each other through typed methods and serve HTTP
// routes. The runtime decides which modules share a process, and rolls out new
// versions so that no request meets two of them.
//
//	var Greet = placewell.Method[string, string]("greeter.Greet")
//
//	var greeter = placewell.Define("greeter", open,
//		placewell.Bind(Greet, (*Greeter).Greet))
//
//	func main() { placewell.Main(front, greeter) }
//
// Placement never changes what a call means. Arguments and results are copied,
// and errors, panics, deadlines, cancellation and metadata behave the same
// whether the other module is in this process or on another machine. Only limits
// differ: a remote call's values are limited in size and its deadline may come early,
// and a local method that ignores its context keeps its caller waiting.
//
// Shared data is in package state, and help for tests in package placewelltest.
package placewell
