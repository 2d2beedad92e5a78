package epoch

import "net/netip"

// FindMember returns the member at address, or nil.
func (d *Descriptor) FindMember(address netip.AddrPort) *Member {
	for index := range d.Members {
		if d.Members[index].Address == address {
			return &d.Members[index]
		}
	}
	return nil
}
