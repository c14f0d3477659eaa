package goroutine

// ForStep is the frame that leaves a goroutine with the stack for a step in the store.
type ForStep [10 << 10]byte

// ForFunction is the same for a program's function that takes such steps.
type ForFunction [20 << 10]byte

// GrowStack gives a new goroutine the stack that it will need, while there are no frames to copy.
// Growing it bit by bit, deep in the store's client, took a sixth of a booking program's CPU, and a third of a task's.
func GrowStack[Frame ForStep | ForFunction]() { enter[Frame](0) }

//go:noinline
func enter[Frame ForStep | ForFunction](i int) byte {
	if i == 0 {
		return 0 // The frame is as large on this path, which need not clear it.
	}
	var room Frame
	return room[i]
}
