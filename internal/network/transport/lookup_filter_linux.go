package transport

import (
	"math"

	"golang.org/x/sys/unix"
)

// compileProgram returns DropsDatagram in classic BPF, which needs no privileges. A load beyond the
// end of a datagram drops it.
func (f LookupFilter) compileProgram() []unix.SockFilter {
	const udpHeaderSize = 8
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: udpHeaderSize},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: 0xff<<8 | lookupFlag},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: protocolVersion<<8 | lookupFlag, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: udpHeaderSize + callIDOffset},
		{Code: unix.BPF_ALU | unix.BPF_MUL | unix.BPF_K, K: f.multiplier},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: udpHeaderSize + callIDOffset + 4},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X},
		{Code: unix.BPF_ALU | unix.BPF_MUL | unix.BPF_K, K: f.multiplier},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: f.threshold, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
}

func (c *offloadConn) SetLookupFilter(filter LookupFilter) {
	c.hasFiltered.Store(true)
	// After a failure, admission drops the same requests.
	_ = c.rawConn.Control(func(descriptor uintptr) {
		instructions := filter.compileProgram()
		program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
		if filter == (LookupFilter{}) || unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program) != nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	})
}

// hasBufferSpace reports whether the receive buffer is known to be at most half full. Only a socket with
// a filter asks, because the kernel counts filtered datagrams like those that a full buffer drops.
func (c *offloadConn) hasBufferSpace(descriptor int) bool {
	if !c.hasFiltered.Load() {
		return false
	}
	if c.bufferSize == 0 {
		c.bufferSize, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	}
	usedSize, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO) // The first element is SK_MEMINFO_RMEM_ALLOC.
	return err == nil && usedSize < c.bufferSize/2
}
