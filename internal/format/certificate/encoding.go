package certificate

import "example.com/cohortnet/internal/format/codec"

// multisignatureFields is Multisignature without its CBOR methods.
type multisignatureFields Multisignature

// plainMultisignature is the encoding of a multisignature without a witness, in both protocol versions.
type plainMultisignature struct {
	_         struct{} `cbor:",toarray"`
	Signers   Bitmap
	Signature Signature
}

// MarshalCBOR implements cbor.Marshaler.
func (m *Multisignature) MarshalCBOR() ([]byte, error) {
	if m.Witness == nil {
		return codec.Encode(&plainMultisignature{Signers: m.Signers, Signature: m.Signature}), nil
	}
	return codec.Encode((*multisignatureFields)(m)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (m *Multisignature) UnmarshalCBOR(data []byte) error {
	if !codec.IsArrayOf(data, 2) {
		return codec.Decode(data, (*multisignatureFields)(m))
	}
	var plain plainMultisignature
	err := codec.Decode(data, &plain)
	*m = Multisignature{Signers: plain.Signers, Signature: plain.Signature}
	return err
}
