// Package decodecache lets the recipients of one simulated broadcast share the work of decoding it.
// Only an overlay imports it.
package decodecache

import (
	"hash/maphash"
	"reflect"
	"sync/atomic"
)

type entry struct {
	encoded []byte
	decoded reflect.Value
}

// entries is direct-mapped by the address of the encoding, which nobody modifies once it is sent.
var (
	entries [1 << 12]atomic.Pointer[entry]
	seed    = maphash.MakeSeed()
)

// Decode calls decode, unless it has the result for the same memory. target points to a struct, and
// receives its own copy of each struct that a field points to. Everything deeper is shared.
func Decode(encoded []byte, target any, decode func() error) error {
	cell, destination := &entries[maphash.Comparable(seed, &encoded[0])%uint64(len(entries))], reflect.ValueOf(target).Elem()
	if cached := cell.Load(); cached != nil && &cached.encoded[0] == &encoded[0] && len(cached.encoded) == len(encoded) {
		copyStruct(destination, cached.decoded)
		return nil
	}
	if err := decode(); err != nil {
		return err
	}
	added := &entry{encoded, reflect.New(destination.Type()).Elem()}
	copyStruct(added.decoded, destination)
	cell.Store(added)
	return nil
}

func copyStruct(destination, source reflect.Value) {
	destination.Set(source)
	for index := range destination.NumField() {
		if field := destination.Field(index); field.Kind() == reflect.Pointer && !field.IsNil() {
			clone := reflect.New(field.Type().Elem())
			clone.Elem().Set(field.Elem())
			field.Set(clone)
		}
	}
}
