package codec

import (
	"cmp"
	"encoding"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// schemaKind is the CBOR form of a Go type.
type schemaKind uint8

const (
	kindBool schemaKind = iota
	kindUnsigned
	kindSigned
	kindFloat
	kindText
	kindByteSlice
	kindByteArray
	kindSlice
	kindArray
	kindMap
	kindPointer
	kindArrayStruct
	kindMapStruct
	kindBinaryUnmarshaler
	kindUnmarshaler
)

// schema describes the encodings of a Go type.
type schema struct {
	kind   schemaKind
	goType reflect.Type
	// size is the memory of one value, without what it points to.
	size uint64
	// limit is the length of an array, or the greatest argument of an integer.
	limit        uint64
	key, element *schema
	fields       []schemaField
}

type schemaField struct {
	encodedKey []byte
	*schema
}

// schemas memoizes getSchema.
var schemas sync.Map

// getSchema panics if goType contains an interface or another type without a fixed CBOR form.
func getSchema(goType reflect.Type) *schema {
	cached, _ := schemas.Load(goType)
	result, found := cached.(*schema)
	if !found {
		result = schemaBuilder{}.buildSchema(goType)
		schemas.Store(goType, result)
	}
	return result
}

// schemaBuilder holds the schemas under construction, to which recursive types refer.
type schemaBuilder map[reflect.Type]*schema

func (b schemaBuilder) buildSchema(goType reflect.Type) *schema {
	if known := b[goType]; known != nil {
		return known
	}
	s := &schema{kind: getSchemaKind(goType), goType: goType, size: uint64(goType.Size())}
	b[goType] = s
	switch s.kind {
	case kindUnsigned:
		s.limit = math.MaxUint64 >> (64 - goType.Bits())
	case kindSigned:
		s.limit = math.MaxInt64 >> (64 - goType.Bits())
	case kindByteArray, kindArray:
		s.limit = uint64(goType.Len())
		s.element = b.buildSchema(goType.Elem())
	case kindSlice, kindPointer:
		s.element = b.buildSchema(goType.Elem())
	case kindMap:
		s.key = b.buildSchema(goType.Key())
		s.element = b.buildSchema(goType.Elem())
	case kindArrayStruct, kindMapStruct:
		s.fields = b.buildFields(goType)
	default:
	}
	return s
}

// buildFields lists the encoded fields of structType in order, with embedded structs flattened.
func (b schemaBuilder) buildFields(structType reflect.Type) (fields []schemaField) {
	for field := range structType.Fields() {
		name, options, _ := strings.Cut(cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json")), ",")
		valueType := field.Type
		if valueType.Kind() == reflect.Pointer {
			valueType = valueType.Elem()
		}
		switch {
		case field.Anonymous && name == "" && valueType.Kind() == reflect.Struct:
			fields = append(fields, b.buildFields(valueType)...)
		case field.IsExported() && name != "-":
			var key any = cmp.Or(name, field.Name)
			if strings.Contains(options, "keyasint") {
				key = must(strconv.Atoi(name))
			}
			fields = append(fields, schemaField{Encode(key), b.buildSchema(field.Type)})
		}
	}
	return fields
}

func getSchemaKind(goType reflect.Type) schemaKind {
	kind, zero := goType.Kind(), reflect.Zero(goType)
	switch {
	case reflect.PointerTo(goType).Implements(reflect.TypeFor[cbor.Unmarshaler]()):
		return kindUnmarshaler
	case reflect.PointerTo(goType).Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]()):
		return kindBinaryUnmarshaler
	case kind == reflect.Bool:
		return kindBool
	case zero.CanUint():
		return kindUnsigned
	case zero.CanInt():
		return kindSigned
	case zero.CanFloat():
		return kindFloat
	case kind == reflect.String:
		return kindText
	case kind == reflect.Slice && goType.Elem().Kind() == reflect.Uint8:
		return kindByteSlice
	case kind == reflect.Slice:
		return kindSlice
	case kind == reflect.Array && goType.Elem().Kind() == reflect.Uint8:
		return kindByteArray
	case kind == reflect.Array:
		return kindArray
	case kind == reflect.Map:
		return kindMap
	case kind == reflect.Pointer:
		return kindPointer
	case kind == reflect.Struct && isArrayStruct(goType):
		return kindArrayStruct
	case kind == reflect.Struct:
		return kindMapStruct
	default:
		panic(fmt.Sprintf("codec: type=%s has no fixed CBOR form", goType))
	}
}

func isArrayStruct(structType reflect.Type) bool {
	marker, found := structType.FieldByName("_")
	return found && strings.Contains(marker.Tag.Get("cbor"), "toarray")
}
