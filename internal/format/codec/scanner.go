package codec

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
)

// Decoding allocates at most maxExpansion times the length of the input, plus allocationSlack bytes.
const (
	maxExpansion    = 16
	allocationSlack = 2048
	// mapEntryOverhead estimates the memory of a map entry beyond its key and value.
	mapEntryOverhead = 16
	// itemOverhead is the temporary memory for a slice's header, or for the error of an UnmarshalBinary method.
	itemOverhead = 24
	// unknownFieldCost estimates the memory with which the decoder detects a repeated unknown key.
	unknownFieldCost = 128
)

// Major types and simple values of RFC 8949, section 3.
const (
	majorUnsigned = iota
	majorNegative
	majorBytes
	majorText
	majorArray
	majorMap
	majorTag
	majorSimple

	encodedFalse   = 0xf4
	encodedTrue    = 0xf5
	encodedNull    = 0xf6
	encodedFloat16 = 0xf9

	// Additional information in this range announces an argument of 1, 2, 4 or 8 bytes.
	firstExtendedInformation = 24
	lastExtendedInformation  = 27
)

// head is the start of a data item.
type head struct {
	initialByte, major byte
	argument           uint64
}

// scanner checks input against a schema without allocating. The CBOR library sizes a slice before it
// reads the elements, accepts one byte for an element of any size, and continues after a mismatch.
type scanner struct {
	input []byte
	// allowance is the memory that the rest of the input may take.
	allowance uint64
}

// checkEncoding fails if data does not have the form of expected, or would take too much memory.
func checkEncoding(data []byte, expected *schema) error {
	s := scanner{input: data, allowance: maxExpansion*uint64(len(data)) + allocationSlack}
	return s.scanValue(expected, 0)
}

func (s *scanner) scanValue(expected *schema, depth int) error {
	if len(s.input) > 0 && s.input[0] == encodedNull && expected.isNullable() {
		s.input = s.input[1:]
		return nil
	}
	switch {
	case depth > MaxNestingDepth:
		return fmt.Errorf("nesting exceeds depth=%d", MaxNestingDepth)
	case expected.kind == kindUnmarshaler:
		return s.skipValue()
	case expected.kind == kindPointer:
		if err := s.reserveMemory(expected.element.size); err != nil {
			return err
		}
		return s.scanValue(expected.element, depth)
	}
	item, err := s.readHead()
	if err != nil {
		return err
	}
	if !expected.matchesHead(item) {
		return fmt.Errorf("item with majorType=%d and argument=%d does not encode type=%s", item.major, item.argument, expected.goType)
	}
	if expected.kind == kindSlice || expected.kind == kindBinaryUnmarshaler {
		err = s.reserveMemory(itemOverhead)
	}
	if err != nil || item.major != majorArray && item.major != majorMap {
		return err
	}
	err = s.reserveMemory(item.argument * expected.getEntrySize())
	for index := 0; index < int(item.argument) && err == nil; index++ {
		err = s.scanEntry(expected, index, depth+1)
	}
	return err
}

// scanEntry scans the element or the key-value pair at index of a container.
func (s *scanner) scanEntry(container *schema, index, depth int) error {
	switch container.kind {
	case kindArrayStruct:
		return s.scanValue(container.fields[index].schema, depth)
	case kindMapStruct:
		return s.scanField(container, depth)
	case kindMap:
		if err := s.scanValue(container.key, depth); err != nil {
			return err
		}
	default:
	}
	return s.scanValue(container.element, depth)
}

func (s *scanner) scanField(container *schema, depth int) error {
	for _, field := range container.fields {
		if rest, found := bytes.CutPrefix(s.input, field.encodedKey); found {
			s.input = rest
			return s.scanValue(field.schema, depth)
		}
	}
	return errors.Join(s.reserveMemory(unknownFieldCost), s.skipValue(), s.skipValue())
}

func (s *scanner) skipValue() error {
	for remainingCount := uint64(1); remainingCount > 0; remainingCount-- {
		item, err := s.readHead()
		switch {
		case err != nil:
			return err
		case item.major == majorArray:
			remainingCount += item.argument
		case item.major == majorMap:
			remainingCount += 2 * item.argument
		}
	}
	return nil
}

// readHead consumes a head and, if it starts a string, the string's bytes.
func (s *scanner) readHead() (head, error) {
	if len(s.input) == 0 {
		return head{}, io.ErrUnexpectedEOF
	}
	item := head{initialByte: s.input[0], major: s.input[0] >> 5, argument: uint64(s.input[0] & 0x1f)}
	s.input = s.input[1:]
	if item.major == majorTag || item.argument > lastExtendedInformation {
		return item, fmt.Errorf("initialByte=%#x starts a tag or an item without a length", item.initialByte)
	}
	if item.argument >= firstExtendedInformation {
		if err := s.readArgument(&item); err != nil {
			return item, err
		}
	}
	if item.major >= majorBytes && item.major <= majorMap && item.argument > uint64(len(s.input)) {
		return item, io.ErrUnexpectedEOF
	}
	if item.major == majorBytes || item.major == majorText {
		s.input = s.input[item.argument:]
	}
	return item, nil
}

// readArgument requires the shortest form, so that a field's key has one encoding.
func (s *scanner) readArgument(item *head) error {
	length := 1 << (item.argument - firstExtendedInformation)
	if len(s.input) < length {
		return io.ErrUnexpectedEOF
	}
	item.argument = 0
	for _, digit := range s.input[:length] {
		item.argument = item.argument<<8 | uint64(digit)
	}
	s.input = s.input[length:]
	if item.major != majorSimple && item.argument < max(firstExtendedInformation, uint64(1)<<(4*length)) {
		return fmt.Errorf("argument=%d is not in its shortest form", item.argument)
	}
	return nil
}

func (s *scanner) reserveMemory(size uint64) error {
	if size > s.allowance {
		return fmt.Errorf("decoded value exceeds %d times the size of its encoding", maxExpansion)
	}
	s.allowance -= size
	return nil
}

func (s *schema) isNullable() bool {
	kind := s.goType.Kind()
	return kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map
}

func (s *schema) matchesHead(item head) bool {
	switch s.kind {
	case kindBool:
		return item.initialByte == encodedFalse || item.initialByte == encodedTrue
	case kindUnsigned:
		return item.major == majorUnsigned && item.argument <= s.limit
	case kindSigned:
		return item.major <= majorNegative && item.argument <= s.limit
	case kindFloat:
		return item.initialByte >= encodedFloat16
	case kindText:
		return item.major == majorText
	case kindByteSlice, kindBinaryUnmarshaler:
		return item.major == majorBytes
	case kindByteArray:
		return item.major == majorBytes && item.argument == s.limit
	case kindSlice:
		return item.major == majorArray
	case kindArray:
		return item.major == majorArray && item.argument == s.limit
	case kindArrayStruct:
		return item.major == majorArray && item.argument == uint64(len(s.fields))
	default:
		return item.major == majorMap
	}
}

// getEntrySize returns the memory that is allocated for each entry of a container.
func (s *schema) getEntrySize() uint64 {
	switch s.kind {
	case kindSlice:
		return s.element.size
	case kindMap:
		return s.key.size + s.element.size + mapEntryOverhead
	default:
		return 0
	}
}
