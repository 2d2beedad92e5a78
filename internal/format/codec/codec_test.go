package codec_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
)

func TestEncodeSortsKeysAndShortensIntegers(t *testing.T) {
	const expected = "a301020a1903e81864f5"
	if actual := hex.EncodeToString(codec.Encode(map[int]any{100: true, 10: uint64(1000), 1: int64(2)})); actual != expected {
		t.Errorf("Encode = %s, expected %s", actual, expected)
	}
}

type tuple struct {
	_     struct{} `cbor:",toarray"`
	Hash  [2]byte
	Count uint8
}

type node struct {
	Number    int64            `cbor:"0,keyasint"`
	Data      []byte           `cbor:"1,keyasint"`
	Children  []node           `cbor:"2,keyasint"`
	Flags     map[string]bool  `cbor:"3,keyasint"`
	Tuples    []tuple          `cbor:"4,keyasint"`
	Pointers  []*node          `cbor:"5,keyasint"`
	Lists     [][]uint64       `cbor:"6,keyasint"`
	Addresses []netip.AddrPort `cbor:"7,keyasint"`
	Bits      []bool           `cbor:"8,keyasint"`
}

func TestDecodeRejectsMalformedInput(t *testing.T) {
	for name, input := range map[string]string{
		"empty":             "",
		"truncated":         "a100",
		"trailing data":     "a001",
		"duplicate key":     "a200010002",
		"indefinite length": "a1029fff",
		"tag":               "a100c101",
		"excessive nesting": strings.Repeat("a10281", codec.MaxNestingDepth/2) + "a0",
		"excessive length":  hex.EncodeToString(codec.Encode(node{Bits: make([]bool, codec.MaxArrayLength+1)})),
		"absent contents":   "a1015b7fffffffffffffff",
		"padded key":        "a1180280",
		"null struct":       "a10481f6",
		"short byte array":  "a1048182410100",
		"missing field":     "a1048181420102",
		"integer overflow":  "a1048182420102190100",
	} {
		data, _ := hex.DecodeString(input)
		if err := codec.Decode(data, new(node)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: Decode = %v, expected ErrMalformed", name, err)
		}
	}
}

func TestDecodeIgnoresUnknownFields(t *testing.T) {
	var decoded node
	if err := codec.Decode(codec.Encode(map[int]any{-1: []any{"a", map[int]int{1: 2}}, 0: 7}), &decoded); err != nil || decoded.Number != 7 {
		t.Errorf("Decode = %+v, %v", decoded, err)
	}
}

func TestAllocationIsProportionalToInput(t *testing.T) {
	// The allocator rounds up the 16-fold expansion.
	const elementCount, maxBytesPerInputByte = 100_000, 17
	for key := range 9 {
		for _, element := range []any{nil, 0, -1, "", []byte{}, []byte{1}, []int{}, []int{0}, map[int]int{}, map[int]int{20: 0}, tuple{}} {
			data := codec.Encode(map[int]any{key: slices.Repeat([]any{element}, elementCount)})
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := codec.Decode(data, new(node))
			runtime.ReadMemStats(&after)
			if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxBytesPerInputByte*uint64(len(data)) {
				t.Errorf("key=%d, element=%#v: allocated %d bytes for %d, error=%v", key, element, allocated, len(data), err)
			}
		}
	}
}

func TestDecodeDoesNotAliasInput(t *testing.T) {
	data := codec.Encode([]byte("abc"))
	var decoded []byte
	err := codec.Decode(data, &decoded)
	if clear(data); err != nil || string(decoded) != "abc" {
		t.Errorf("Decode = %q, %v after the input was cleared", decoded, err)
	}
}

func TestDigestIsTheHashOfTheEncodedArray(t *testing.T) {
	values := []any{nil, []byte(nil), []byte{}, make([]byte, 70_000), [2]byte{1}, "text", true, map[int]int{2: 1, 1: 2}, uint64(math.MaxUint64)}
	for shift := range 63 {
		values = append(values, 1<<shift, int64(-1)<<shift, int64(-1)<<shift-1, uint64(1)<<shift-1)
	}
	for count := range len(values) + 1 {
		domain := strings.Repeat("d", count)
		expected := sha256.Sum256(codec.Encode(append([]any{domain}, values[:count]...)))
		if actual := codec.ComputeDigest(domain, values[:count]...); actual != expected {
			t.Fatalf("valueCount=%d: digest=%x, expected %x", count, actual, expected)
		}
	}
}

func TestDigestSeparatesDomainsAndValues(t *testing.T) {
	digests := map[[32]byte]bool{
		codec.ComputeDigest("a", "bc"):         true,
		codec.ComputeDigest("ab", "c"):         true,
		codec.ComputeDigest("a", "b", "c"):     true,
		codec.ComputeDigest("a", []byte("bc")): true,
	}
	if len(digests) != 4 {
		t.Errorf("4 inputs have %d distinct digests", len(digests))
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Encode(node{Number: -1, Data: []byte{2}, Children: []node{{Number: 3}}, Flags: map[string]bool{"a": true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second node
		if codec.Decode(data, &first) != nil {
			return
		}
		if err := codec.Decode(codec.Encode(first), &second); err != nil || !bytes.Equal(codec.Encode(first), codec.Encode(second)) {
			t.Errorf("%+v became %+v, error=%v", first, second, err)
		}
	})
}
