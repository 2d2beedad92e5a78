package codec

import (
	"fmt"
	"reflect"
)

// maxExpansion bounds a List's memory relative to its encoding.
const maxExpansion = 8

// List is a slice of structs in a large message. CBOR encodes an empty element in one byte, so a
// plain slice would let a sender make the decoder allocate hundreds of times its input.
type List[T any] []T

// skipped decodes any value and occupies no memory.
type skipped struct{}

func (*skipped) UnmarshalCBOR([]byte) error { return nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (l *List[T]) UnmarshalCBOR(data []byte) error {
	var elements []skipped
	if err := decoder.Unmarshal(data, &elements); err != nil {
		return err
	}
	if len(elements)*int(reflect.TypeFor[T]().Size()) > maxExpansion*len(data)+1024 {
		return fmt.Errorf("list of %d elements in %d bytes", len(elements), len(data))
	}
	return decoder.Unmarshal(data, (*[]T)(l))
}
