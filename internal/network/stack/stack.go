// Package stack sizes the stacks of short-lived goroutines.
package stack

// Reserve enlarges a new goroutine's stack to 16 KiB while it is nearly empty. Otherwise the runtime
// doubles it several times inside the CBOR decoder, and adjusts every frame each time.
// See journal/transport.md.
func Reserve() { touchFrame(0) }

//go:noinline
func touchFrame(index int) byte {
	if index == 0 { // The prologue has already enlarged the stack, so the frame need not be cleared.
		return 0
	}
	var frame [10 << 10]byte
	return frame[index]
}
