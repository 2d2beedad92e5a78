package epoch

import (
	"fmt"
	"net/netip"

	"golang.org/x/crypto/cryptobyte"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/record"
)

// Packed lengths with IPv4, in bytes.
const (
	packedAddressLength = 1 + 4 + 2
	packedMemberLength  = packedAddressLength + len(record.PublicKey{}) + len(certificate.PublicKey{})
)

// AddressList is encoded as one byte string, which decodes many times faster than a CBOR array.
// Each element is a length byte followed by the binary form of a netip.AddrPort.
type AddressList []netip.AddrPort

// MemberList is encoded as AddressList is, with the identity key and the seat key after each address.
type MemberList []Member

func appendAddress(packed []byte, address netip.AddrPort) []byte {
	offset := len(packed)
	packed, _ = address.AppendBinary(append(packed, 0)) // never fails
	packed[offset] = byte(len(packed) - offset - 1)
	return packed
}

func readAddress(input *cryptobyte.String, address *netip.AddrPort) bool {
	var encoded cryptobyte.String
	return input.ReadUint8LengthPrefixed(&encoded) && address.UnmarshalBinary(encoded) == nil
}

// readList calls readElement until packed, whose elements typically have elementLength bytes, is consumed.
func readList[Element any](packed cryptobyte.String, elementLength int, readElement func(*cryptobyte.String, *Element) bool) ([]Element, error) {
	elements := make([]Element, 0, len(packed)/elementLength)
	for index := 0; !packed.Empty(); index++ {
		var zero Element
		if elements = append(elements, zero); !readElement(&packed, &elements[index]) {
			return nil, fmt.Errorf("packed list is invalid at index=%d", index)
		}
	}
	return elements, nil
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l AddressList) MarshalBinary() (packed []byte, _ error) {
	for _, address := range l {
		packed = appendAddress(packed, address)
	}
	return packed, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *AddressList) UnmarshalBinary(packed []byte) (err error) {
	*l, err = readList(packed, packedAddressLength, readAddress)
	return err
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l MemberList) MarshalBinary() (packed []byte, _ error) {
	for i := range l {
		packed = append(append(appendAddress(packed, l[i].Address), l[i].IdentityKey[:]...), l[i].SeatKey[:]...)
	}
	return packed, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *MemberList) UnmarshalBinary(packed []byte) (err error) {
	*l, err = readList(packed, packedMemberLength, func(input *cryptobyte.String, member *Member) bool {
		return readAddress(input, &member.Address) && input.CopyBytes(member.IdentityKey[:]) && input.CopyBytes(member.SeatKey[:])
	})
	return err
}
